# 295: a reader stopped payments through the access log

Date: 2027-01-08. Commit: e0575b3. Status: current.

**Found by** a model that tested the guards.

**How it showed.** With a slow collector, one token's long queries got another's payments 503.

**Cause.** A submission's line waited behind up to 32 MiB of answers.

**Fix.** Each kind has a queue. A write takes all submissions, and about 128 KiB of answers.

**Test.** `TestASubmissionPassesABacklogOfAnswers`.

**Cost.** Lines may be out of the order of their times. A flood can still cost other tokens the lines of their answers.
