# 832: a stretch named a bad position in a sound export

Date: 2027-01-10. Commit: 5151f1b8. Status: current.

**Found by** a model that tested the operators' and auditors' tools.

**How it showed.** One audit wrote `--raw` and `--checkpoints`. A stretch of that file up to the last checkpoint said `first bad position 3`, though the log ended at 2. Also, a follower that had read blocks which an order then gave up blamed an honest validator.

**Cause.** The export dropped its last empty blocks, among which was the checkpoint. The stretch took a missing block for a missing position.

**Fix.** An audit that saves checkpoints keeps those blocks. A file that ends before a checkpoint, and has all its positions, is called unavailable, with the `--until` that would do.
The follower now asks all validators before it names a fault, and [says that an order has given its blocks up](bug-834-lost-blocks-fail-audits.md).

**Tests.** `TestAnExportReachesTheCheckpointsOfItsAudit` and `TestAFollowerGoesOnAfterAnOrderOrNamesIt` failed without the fix.

**Cost.** None.
