# An audit that reached no validator emptied the last export

Date: 2027-01-08. Commit: e0575b3. Status: current.

**Found** by a model that tested the operator's tools. A raw log, perhaps the only copy, had no bytes after a run that failed at once.

**Cause.** Exports were cut back as they were opened.

**Fix.** An audit that starts afresh leaves them as they are until it has checked its first block. One that fails later still leaves shorter files, since followers read them as they grow.

**Test.** `TestAnAuditThatGetsNoBlockKeepsTheLastExports`.

**Cost.** None.
