# 1022: after a failover, `tidewater statement --before` fell short of its `as_of`

Date: 2027-01-10. Commit: 5151f1b8. Status: current.

**Found by** a model that tested the clients.

**How it showed.** Today's statement got its first page from one gateway, and the rest from a standby that was a second behind. The command exited with 0, and a payment before its `as_of` was missing.

**Cause.** Later pages were held to the first one's time only if `--before` was left out. The standby took a later end for an open period, and stopped at its own position.

**Fix.** Later pages end at the earlier of the two times. `payments` and the TypeScript package page too, but claim only the position that their last page reached.

**Test.** `TestLaterPagesOfAStatementEndByTheTimeOfTheFirst` fails without the fix.

**Cost.** Such a statement leaves out what is logged while it is being read.
