# S6c: lowered quotas let more accounts be frozen than the bound

Date: 2027-01-06. Commit: 1704130. Status: current.

**How it showed.** An independent tester of the operator's tools suspected it by reading. In a test, 17 processors then froze 4,456,448 accounts, against a bound of 4,194,304.

**Cause.** Every manifest lists the frozen accounts, so the sum of the quotas is bounded. But a quota that is lowered thaws nothing, and its room could be given to another processor.
It takes amendments that the operators approve. With about 64 full processors, a manifest would be too large to fetch.

**Fix.** A freeze is `over_quota` once the total has reached the bound.

**Test.** `TestLoweredQuotasDoNotLetMoreBeFrozenThanAManifestLists`. It was not shown on real processes.

**Cost.** A rule of execution changes, but only for a log that has passed the bound. Each freeze adds up one number for each processor.

**Tried by another.** On four real validators, 16 processors froze 4,194,304 accounts, and an amendment gave the quota of one to a seventeenth. Its freezes were `over_quota`. After three thaws, exactly three of five were posted.
One validator then restarted, a wiped one restored a checkpoint and rejoined within 5 s, and an audit found the log correct.
