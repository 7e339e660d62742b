# D1g: a start that cannot read its log can need an operator (open)

Date: 2027-01-06. Commit: 1704130. Status: current.

**How it shows.** An independent tester of [D1e's fix](bug-d1e-a-failed-read-deleted-data.md) let reads of finished segments fail for a few seconds at a start. The validator goes on from an older state, and means to fetch the rest. If all its peers met the same fault, they stay there until they are restarted, and their logs blame a missing quorum. Nothing is deleted.

**Cause.** A start cannot tell a fault that will pass from one that will last, and it replays the log only once.

**What was tried.** The check after a start now reads such blocks again every five seconds, so they are held and served once the fault has passed. On real processes that did not end the stall, since no state is replayed from them.
Stopping the start would end it, but would turn every bad sector among recent blocks into [H5d](bug-h5d-damage-that-needs-an-operator.md).

**Why it is open.** A fix must count failed starts on the disk, and go on without those blocks only after several. That was not built.

**Test.** `TestAStartThatCannotReadItsBlocksStopsOrReachesItsHeight` is expected to fail.
