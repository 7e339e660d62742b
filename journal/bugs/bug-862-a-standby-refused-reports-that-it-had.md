# 862: after a rotation, a standby refused reports that it had

Date: 2027-01-10. Commit: 5151f1b8. Status: current.

**Found by** a model that followed the guides as a newcomer. After `rotate-key`, some standbys gave 503 for every report of a day that they had whole.

**Cause.** They had the rotation's seal, and were shut out before they had its block. Every report waited for the history to reach the client. A camt.053 also took its balances from the client, and waited for their position.

**Fix.** A period that the history has whole waits only for `min_position`. A camt.053 takes its balances from a history that has begun at genesis, as a statement in JSON does, with a horizon too.

**What is left.** A gateway with a horizon that has skipped blocks has no balances of its own, and still needs that block for a statement.

**Test.** `TestAPeriodThatTheHistoryHasWholeWaitsForNoLaterBlock`.

**Cost.** None.

**Expected to fail.** The case `with_a_horizon_and_skipped_blocks` of `TestAPeriodThatTheHistoryHasWholeWaitsForNoLaterBlock` shows the statement that waits.
