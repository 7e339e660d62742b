# D1g: a start that could not read its log could need an operator

Date: 2027-01-06. Commit: 0b86ed1. Status: current.

**How it showed.** An independent tester of [D1e's fix](bug-d1e-a-failed-read-deleted-data.md) let reads of finished segments fail for a few seconds at a start. The validator went on from an older state, and meant to fetch the rest. If all its peers met the same fault, they stayed there until they were restarted, and their logs blamed a missing quorum. Nothing was deleted.

**Cause.** A start cannot tell a fault that will pass from one that will last, and the log was replayed only once.

**Fix.** A start notes the blocks that it lacked. The validator starts again, inside the same process, when three things hold: its log has stalled, its state is below the blocks that it had stored
before that start, and one of the noted blocks can be read now. A fault that lasts causes no second start, and neither does one that peers make up for. The second start is like any other, with a new nonce, but
without `--trust-journal`, which is given for one start. A liar gains nothing: a validator that has reached its stored height never does this, and each time takes a block that the start before lacked.

**What was tried and failed.** The check after a start reads such blocks again every five seconds, so they are held and served once the fault has passed. That alone did not end the stall, since no state is replayed from them.
Stopping the start would turn every bad sector among recent blocks into [H5d](bug-h5d-damage-that-needs-an-operator.md). Stopping only the first few starts was rejected too: the units restart after 2 s, so a fault of a minute would outlast the count.

**Tests.** `TestAStartThatCannotReadItsBlocksReachesItsHeightInTheEnd` fails each finished segment in turn, and all together, with `EIO` and `EMFILE`, in a whole and in a pruned folder.
`TestAValidatorStartsAgainOnceItCanReadItsLog` is a long test of a whole node. On four real validators, no finished segment could be read for the first 25 s. Before the fix all stayed at height 0.
With it, all voted and were `complete` 8 s after the fault's end, with their journals intact.

**Cost.** One more start, during which the status port closes for a moment and the metrics begin again. No format changes.

**Tried by another.** At 0c9646c, four validators under load were killed 15 times, and started with `EIO` on all, some or the last of their finished segments, on their indexes too, or on every other read.
Their status ports were polled all the while, and five of the rounds had retention set. They started again within their processes 42 times. With the indexes unreadable they exited with the usual error, and were started by hand.
Each time, all voted and were `complete` within 14 s of the fault's end. All 10,140 confirmed transfers were in the audited log at their positions, and nothing panicked.
