# An audit that reached no validator emptied the last export

Date: 2027-01-08. Commit: e0575b3. Status: current.

**Found** by a model that tested the operator's tools. A raw log, perhaps the only copy, had no bytes after a run that failed at once.

**Cause.** Exports were cut back as they were opened.

**Fix.** An audit that starts afresh leaves them as they are until it has checked its first block. It then copies each to `FILE.before-audit`, and removes that when it has succeeded.
After a failure it puts the copy back, or names it. Renaming was not built, since it would take the lock and the readers along. Nor was writing only what differs: seals differ between validators.

**Test.** `TestAnAuditThatGetsNoBlockKeepsTheLastExports` and `TestAnAuditThatFailsMidwayLosesNoEarlierExport`, which fails without the copies.

**Cost.** Writing over an export takes the time and room of a copy, in a folder that can be written.
