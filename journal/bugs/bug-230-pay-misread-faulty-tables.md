# `pay` paid wrong amounts from faulty tables

Date: 2027-01-08. Commit: e0575b3. Status: superseded by [ambiguous rows](../ambiguous-rows.md).

**Found** by a model that tested the connectors. A file that was cut inside its last amount paid 12 for 1250. An unquoted 1,200, among rows that left out the reference, paid 1. Two ditto marks swallowed a row whose accounts had no-break spaces.

**Cause.** Each check looked only at a row's width, or knew fewer kinds of space than the reader of cells.

**Fix.** `internal/runtime/sheet/doubts.go` refuses a last line that stops in a number, two cells that may be one number, and cells between two quotes on one line. It finds hidden rows whatever space they have.
Two cells may be one number if no quote parts them, they read as people write an amount, with any unit, and the row would still be sound with its later cells moved back.

**What failed.** The first fix doubted 1,200 only where some row left out cells, since a table of full rows is sound byte for byte. But a clerk who writes every amount so, and no reference, makes just that table. It also knew only `€` and `EUR` as units, and not `kr`.

**What still passes.** Refusing every unended last line would refuse many sound files, so a cut inside a last reference passes. So does `250000,101` among full rows, which is an amount and a short reference far more often than three decimals.

**Tests.** `TestATableThatMayBeMisreadIsRefused`, and `TestANumberWithACommaIsRefusedThoughEveryRowIsFull`, which was seen to fail with the first fix. One case of the former required that 1,200 among full rows pay 1. The latter requires its refusal.

**Cost.** A whole file that ends in a number needs a line break there. A file with commas whose references are short numbers, as in `950,101`, `1250,17` or `950,12 Quay Street`, needs quotes, semicolons or its amounts last. The error says so.

**Tried again.** Refusing any words after two digits also refused references such as `13th month salary`. Several words now count as part of an amount only if one is a currency's sign or a common currency's name.

**And again,** in code that was not kept: refusing any cell after the amount that begins with up to three digits. It closes the gap, and refused seven of the test's sound files, with references such as `01/2027`, `10% bonus` and `101`.
`12,50 net pay` and `950,40 hours overtime` have the same form, so no rule takes only one, and e0575b3's guide allows the second. Of a decimal that passes, the whole part is paid, in the minor units that the column has.
`TestADecimalCommaBeforeAnyWordsIsRefused` is expected to fail.

**Further forms.** A model that tested `pay` had 1 paid for `1,200.00 Invoice 7`, and 200 for an unquoted `Bonus of 1,200` before the amount. The first is refused now, and the second if rows are uneven
(`TestTheEndOfANumberInAnEarlierCellIsNoAmount`). Another showed that any later digit defeated the rule, as in `1,200 EUR Invoice 7`; cents, `,000` or a currency now decide by themselves. So do three digits before a space and any word or sign, as in `1,200 Invoice 7`, which also costs `950,120 Quay Street 3` its quotes.
`12,5000` still passes, like any amount before a numbered reference.

A model that tested the last of these rules found that `1,200.00-INV7` still paid 1. Anything but a digit or a point may now follow the cents.
