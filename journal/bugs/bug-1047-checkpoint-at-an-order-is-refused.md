# 1047: an audit refused the checkpoint of a restart order's own block

Date: 2027-01-10. Commit: 5151f1b8. Status: current.

**Found by** a model that tested the operator's tools.

**How it showed.** An order kept the log up to the block of a checkpoint. `audit --from` that checkpoint called an honest validator's next block an invalid proof.

**Cause.** The block that seals the checkpoint was verified under the checkpoint's own amendments, which cannot have the order.

**Fix.** If that block brings an order, it is verified under the roster that the order makes.

**Test.** `TestAStretchStartsAtTheCheckpointThatAnOrderKeepsLast` failed without the fix.

**Cost.** None.
