# A resumed audit gave a pipe of flows a second heading

Date: 2027-01-08. Commit: e0575b3. Status: current.

**Found** by a model that tested the books. It took a kill before the first save. A resumed audit also skipped a checkpoint that was being taken when the last run ended.

**Cause.** The check for a heading in a pipe left out the flows. A checkpoint's draft was deleted at the end of each run.

**Fix.** It has them too. The saved progress names the draft, with its length and checksum, and the next run continues it. An older program ignores that field.

**Test.** `TestAHeadingInAPipeOfFlowsIsSavedAtOnce`. `TestAResumedAuditSavesEveryCheckpoint` failed before, and now also compares the bytes.

**Cost.** A draft is synced with each save, and stays between runs.
