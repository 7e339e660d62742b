# 543: a lock above an abandoned block stopped the log

Date: 2027-01-09. Commit: fc5dc35. Status: current.

**Found by** a model that tested the operator's tools. The only survivor's last block had rotted, and a quorum with `--trust-journal` sealed another in its place.
The survivor was locked on the lost block's successor. Every view proposed that header, and all refused it.

**Cause.** The second fix of bug 273 gave up the block, and kept the votes that rested on it.

**Fix.** Recovered votes for a header that follows another block than the log's last are dropped. All other votes of that height still bind, also after a restart. Within one log no such header is ever voted for.

**Test.** `TestALockOnTheSuccessorOfAnAbandonedBlockBindsNobody` fails without the fix.

**Cost.** None.
