# A resumed audit gave a pipe of flows a second heading

Date: 2027-01-08. Commit: e0575b3. Status: current.

**Found** by a model that tested the books. It took a kill before the first save. A resumed audit also skips a checkpoint that was being taken when the last run ended; that is still open.

**Cause.** The check for a heading in a pipe left out the flows.

**Fix.** It has them too.

**Test.** `TestAHeadingInAPipeOfFlowsIsSavedAtOnce`. `TestAResumedAuditSavesEveryCheckpoint` is expected to fail.

**Cost.** None.
