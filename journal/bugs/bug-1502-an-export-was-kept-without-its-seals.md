# 1502: the only export of lost blocks was kept without its seals

Date: 2027-01-10. Commit: 140bb2d9. Status: current.

**Found by** a model that tested the operator's tools on real processes. An auditor exported the log, followed it into the same file from another validator, and exported again after a disaster.
The copy of the raw log was kept, with older and shorter seals. Its last block could not be audited or imported.

**Cause.** Each export's copy got its own number. Honest validators' seals can differ, so the raw log replaced its first copy while its seals went to a second, which was then deleted.

**Fix.** All the copies that one audit makes have one number: the first under which each replaces only its own beginning.

**Test.** `TestACopyOfARawLogStaysWithItsSeals` draws whose seals each audit gets. It fails in 3 of 8 seeds without the fix.

**A hole in that fix,** which the same model found. A failed audit put back each export that had become shorter, which could be the raw log without its seals. The next audit then kept that mixed pair, and deleted the true seals.
Both now go by the raw log, and no copy is removed until all are back. `TestAFailedAuditPutsBackARawLogAndItsSealsOrNeither` fails without that.
By its reading, a source could also have a copy deleted by serving true headers with false contents. Those are now checked: `TestASourceThatServesOnlyHeadersHasNoCopyDeleted`.

**Cost.** If the seals differ, the other exports have a second copy too, until an audit succeeds.
