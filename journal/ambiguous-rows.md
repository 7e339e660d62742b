# `pay` refuses a row that has a second reading

Date: 2027-01-09. Commit: 537f0ad. Status: superseded by [one rule for commas](one-rule-for-commas.md).

**Problem.** [Five rounds of patches](bugs/bug-230-pay-misread-faulty-tables.md) guessed which two cells were one number, by four regular expressions and a list of currencies.
`12,50 net pay` and `250000,101` still paid their first part. A model that studied the open bugs found that the advised cure was unsafe too: under `key,from,to,reference,amount`, the row `1,0:1,1:2,12,50` paid 50.

**Cause.** A comma too many shows in a row's width, unless its writer has also left out an optional cell. The checks looked for that only to the right of the amount.

**Choice.** `internal/runtime/sheet/readings.go` builds each reading of a row in which one comma is inside a cell and one optional cell is left out.
`internal/service/payfile/commas.go` refuses the row if such a reading is a payment of another amount. The order of the columns does not matter.

| Option | Why not |
|---|---|
| Require every cell in every row | An inserted comma then always shows. But `12,50` with no reference is a full row, and the guide allows short ones |
| Refuse an amount that touches any digit or dash | It refuses `invoice 17,50`, `950,2027-03 rent`, most UUIDs, and every file of invoice numbers |
| Take every number of four or more digits for a reference | `250000` becomes `2,50000` by one slip, and pays 2 |
| A flag with the file's total | A second cure beside quotes and semicolons, and no protection without it |

**Numbered references** were the hard case. `950,100234` is an everyday row, and also one comma away from a short row. It passes only if the file has another such row and no short one.
That keeps the property: the file from which one comma could have made it has a short row and that other row, and is refused. Two slips in one row of such a file, a dropped cell and a comma in a place where nobody writes one, still pass.

**Evidence.** `TestNoInsertedCommaChangesAPaidAmount` draws tables with any order of columns, quotes and short rows, and inserts a comma at every byte of each that is taken. It was run once on 40,000 tables.
Reasoning about it showed two things: a comma in the heading shifts short rows, so those are refused under a heading with a gap; and quotes around the reference prove nothing, since a comma in the account before moves both cells.
The one comma that it leaves out splits a doubled quote, as `"5""7"` into two quoted cells. Refusing that would refuse files that quote every cell.
Four samples were rewritten in about 200 ways, as spreadsheets and people save them, and none was misread.

**Cost.** These passed, and now need quotes or semicolons: `950,101`, `950,12 Quay Street`, `950,40 hours overtime`, a file's only numbered reference, and a numbered reference before an amount below 1000.
A million rows with references such as `INV-1001` are read in about 3 s, as before. With numbered references, each row has other readings to try, which about doubled the time.

**What may follow the decimals.** The first version listed that: a space, a unit without digits, a currency. Two testers each found more that paid 12, such as `12,50-INV7`, `12,50EUR2027` and `12,50kr/2027`.
The list was on the wrong side, since a form that nobody had thought of was paid. Now up to three digits after the comma are refused whatever follows, and the list holds what is known to be no money:
a valid date, a percentage, an ordinal, a UUID, a ULID or a long hexadecimal ID. A form that nobody has thought of is refused. `TestADecimalCommaIsRefusedWhateverIsGluedToIt` tries 700 characters there.
The same reading found `EUR 12,50` under `reference,amount`, which paid 50. The price is that `950,7-11` and `950,-bonus` need quotes; both moved from `TestOrdinaryRowsAreNotAmbiguous` to the test of cures.
Two readings stay with the ordinary one, because refusing them would refuse everyday files: `12,05/2027` is 12 for May, and `invoice 17,50` under `reference,amount` is 50.

**The list of exceptions was still too long.** `12,05/2027` paid 12, and `1,2345 BTC` paid 1, since only a listed currency could follow four decimals. The rule is now that a reference behind an unquoted amount may not begin with a digit or a dash.
To refuse all such would refuse every file of UUIDs or invoice numbers, so identifiers are taken: a UUID, 24 letters and digits, a year with a number behind it, and a bare number under the rule above. Dates in other orders, percentages and ordinals are no longer exceptions.
So `950,13th month salary`, `950,10% bonus`, `950,09.01.2027` and `950,1001A` now need quotes. Those and five more moved from `TestOrdinaryRowsAreNotAmbiguous` to the test of cures; no row went the other way.
Three samples were rewritten in 179 ways, and no amount was misread. What stays: `1,2345` twice in a file that leaves out no cell is two invoice numbers, `1,2027-03` is 1 for March, and under `reference,amount` the row `invoice 17,50` is 50.

**A padded account in a pain.001** ([654](bugs/bug-654-a-padded-account-debited-the-bank.md)) now refuses the whole file, like any other fault. It had been left to the gateway, which could then bar the trimmed copy of what e0575b3 had paid.
The error now warns of that case. `TestAPaddedAccountBesideABICRefusesTheWholeFile` shows the refusal, and `TestAnAccountOfTheLedgerWithSpaceAroundItIsIdentifiedAndNotPaid` now requires it with a BIC too.

**Changed tests.** The sound rows of `TestANumberWithACommaIsRefusedThoughEveryRowIsFull` and `TestTheEndOfANumberInAnEarlierCellIsNoAmount` moved to `TestOrdinaryRowsAreNotAmbiguous`, or to `TestAnAmbiguousRowIsRefusedUntilItHasQuotesOrSemicolons` if they are now refused.
One row of `TestATableThatMayBeMisreadIsRefused` went from taken to refused. No row went the other way.
