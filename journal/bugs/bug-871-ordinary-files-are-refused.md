# 871: ordinary files were refused, and `return` waited twice for a frozen gateway

Date: 2027-01-10. Commit: 5151f1b8. Status: current.

**Found by** two models, which tested the clients and suspicions from reading the code.

**How it showed.** A directory with a title above its heading was refused, and so was a CSV whose lines end in CR CR LF. `tidewater return` took 3.8 s to pass a frozen gateway.

**Cause.** A title had to have two cells fewer than a row needs, which for two columns is none. The second CR stayed in the heading's last cell. `return` made one caller to read the receipt and another to submit, and each began with the first gateway.

**Fix.** A line of one cell can be a title of any table. CR CR LF is read as CRLF. A command has one caller for `--url`, as `pay` alone had.

**Also tried.** A tool wrote the sample directory and payroll again in 107 ways, as spreadsheets and people save them. None was misread. Lines that end in CR alone, an unknown column and an amount with an exponent are refused by name.

**Tests.** `TestATableOfTwoColumnsIsReadUnderATitleAndWithAnyEndOfLine` and `TestACommandStaysWithTheGatewayThatHasAnswered` failed without the fix.

**Cost.** None.
