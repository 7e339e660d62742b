# 119: an audit read nothing in a stall before a roster's first seal

Date: 2027-01-09. Commit: 2e56cfb. Status: current.

**Found by** a model that checked every promise. It had been a known limit.

**How it showed.** The log stalled just as a new key came into force. With a fresh anchor, `audit --until` said that no validator's log led to the anchor's roster.

**Cause.** Only a block that this roster had sealed could tie the log to the anchor, and there was none.

**Fix.** The anchor's own header does so too. In such a stall that is the handover. Blocks below it must lead to it by their hashes.

**Test.** `TestAnAuditReadsALogThatStallsAtItsAnchorsHandover` fails without the fix. It also offers forged blocks below the true handover.

**The same in `checkpoint`.** A model that tested this fix found that the command passed on only the anchor's roster. `TestACheckpointIsFetchedInAStallAtTheAnchorsHandover` fails without its header.

**A lead that did not repeat.** A model noted that an audit from a checkpoint in such a stall had another log hash than the head's. On real processes, audits from genesis and from a checkpoint
gave equal hashes, at the handover's position and at the one before. A log hash names the block that holds the position, which is not the head if later blocks are empty. The test now checks it.

**Cost.** None.
