# `pay` paid wrong amounts from faulty tables

Date: 2027-01-08. Commit: e0575b3. Status: current.

**Found** by a model that tested the connectors. A file that was cut inside its last amount paid 12 for 1250. An unquoted 1,200, among rows that left out the reference, paid 1. Two ditto marks swallowed a row whose accounts had no-break spaces.

**Cause.** Each check looked only at a row's width, or knew fewer kinds of space than the reader of cells.

**Fix.** `internal/runtime/sheet/doubts.go` refuses a last line that stops in a number, two cells that may be one number in a table whose rows leave cells out, and cells between two quotes on one line. It finds hidden rows whatever space they have.
Refusing every unended last line, or every short row, would refuse many sound files. So a cut inside a last reference still passes, and so does 1,200 where every row has all its cells. Both are sound tables, byte for byte.

**Test.** `TestATableThatMayBeMisreadIsRefused`.

**Cost.** A whole file that ends in a number needs a line break there.
