# `pay` judges a comma by the amount's neighbour alone

Date: 2027-01-10. Commit: 38b4ce9. Status: current.

**Problem.** [The earlier rule](ambiguous-rows.md) asked whether two cells looked like money, by lists of currencies and of identifiers, and by the rest of the file. Each tester found a form that it paid.
The last were `1,2027-03`, `1,2345` in several rows, and `invoice 17,50`, `R 12,50` or `EUR-12,50` with the amount last. No list can end that: `EUR-12,50` and `INV-12,50` have the same shape.

**Rule.** In a file with commas, take each side of the amount that has an optional column before any account. The row is refused if the next cell on that side touches the amount with a digit.

**Why that is enough.** A row that is wider than its heading is refused, so one that has gained a comma has also left out an optional cell.

- If both are on one side of the amount, it keeps its column.
- If the cell is left out after the amount, and the comma is in it or before it, the end or the whole of the true amount is in the next cell. That begins with a digit. The other way round, the cell before ends with one.
- If an account stands between the amount and every optional column of that side, the account's column would get a key or a part of an amount. Neither reads as an account.

There are three exceptions, each with a reason that needs no guess.

| Taken | Since |
|---|---|
| The neighbour is a whole UUID | That is no amount, and no part of one |
| One of the two is in quotes, and the neighbour is not only digits | Quotes exclude a split, and the neighbour cannot be the whole amount |
| The amount is in quotes, and its other side has an account or no column | Only that account could have moved into its place |

A dash or an equals sign behind the amount is still refused, as in `12,-`. The proof does not need that.

| Option | Why not |
|---|---|
| Let the rest of the file show that its writer leaves out no cell | A person can add a row to a program's file. That was the hole of `1,2345` |
| Require every cell | `12,50` with no reference has every cell |
| Keep building each other reading, with a wider test of what is money | It was 190 lines, and missed `1,234,567.00` before a key, which has two commas |
| Let quotes around every cell always settle it | A comma inside `"5""7"` makes two such cells, and moves the amount |
| No flag | A program's file of invoice numbers would have to be written anew. `--full-rows` states the one fact that the file cannot show, and a short row disproves it |

**Cost.** These passed, and now need quotes, semicolons or the flag: `950,100234`, `950,2027-03 rent`, a ULID or a hexadecimal ID that begins with a digit, and `INV-1001,950` or `1001,25000` with the amount last.
A short row under a heading with a gap is taken again, since the rule covers it.

**Evidence.** `TestNoInsertedCommaChangesAPaidAmount` and `FuzzInsertedCommas` draw a row under any order of up to seven columns, and insert a comma at each byte. They compare with the amount that was meant.
The earlier test skipped a table that was refused without the comma, which hid these holes. Rows that it had called ordinary and that are now refused moved to `TestAnAmbiguousRowIsRefusedWithCuresThatWork`.
One table of `TestATableThatMayBeMisreadIsRefused` is now refused a line sooner.

**Not covered.** A row that lacks a required cell, or two optional cells before its end, is wrong without any comma. So is one in which an optional cell that reads as an account moves into an account's column.
A comma in an account or a key can change that, as any other slip in it can.

Three samples were rewritten in 165 ways, as people and spreadsheets save them. None was misread. This rule refused one that is ordinary: `INV-1001` moved before the amount.
