# `pay` refuses a row that has a second reading

Date: 2027-01-09. Commit: 537f0ad. Status: current.

**Problem.** [Five rounds of patches](bug-230-pay-misread-faulty-tables.md) guessed which two cells were one number, by four regular expressions and a list of currencies.
`12,50 net pay` and `250000,101` still paid their first part. A model that studied the open bugs found that the advised cure was unsafe too: under `key,from,to,reference,amount`, the row `1,0:1,1:2,12,50` paid 50.

**Cause.** A comma too many shows in a row's width, unless its writer has also left out an optional cell. The checks looked for that only to the right of the amount.

**Choice.** `internal/runtime/sheet/readings.go` builds each reading of a row in which one comma is inside a cell and one optional cell is left out.
`internal/service/payfile/commas.go` refuses the row if such a reading is a payment of another amount. No currency is named, and the order of the columns does not matter.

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

**A padded account in a pain.001** ([654](bug-654-a-padded-account-debited-the-bank.md)) now refuses the whole file, like any other fault. It had been left to the gateway, which could then bar the trimmed copy of what e0575b3 had paid.
The error now warns of that case. `TestAPaddedAccountBesideABICRefusesTheWholeFile` shows the refusal, and `TestAnAccountOfTheLedgerWithSpaceAroundItIsIdentifiedAndNotPaid` now requires it with a BIC too.

**Changed tests.** The sound rows of `TestANumberWithACommaIsRefusedThoughEveryRowIsFull` and `TestTheEndOfANumberInAnEarlierCellIsNoAmount` moved to `TestOrdinaryRowsAreNotAmbiguous`, or to `TestAnAmbiguousRowIsRefusedUntilItHasQuotesOrSemicolons` if they are now refused.
One row of `TestATableThatMayBeMisreadIsRefused` went from taken to refused. No row went the other way.
