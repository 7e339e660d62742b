# 1162: a fresh audit deleted the only copy of blocks that an order gave up

Date: 2027-01-10. Commit: 9560faa2. Status: current.

**Found by** a model that tested the fix of [1121](bug-1121-resumed-audit-cuts-behind-damage.md). An audit was killed before its first save. After a restart order the same command passed, and the lost blocks had gone from its export.

**Cause.** Without a saved state the run starts afresh, and a success deletes the copy of the earlier export, whatever that has.

**Fix.** A copy of a raw log is deleted only if the new export or a source has its last whole block, which proves all before it, or if it begins at another network's genesis. Otherwise it is kept with its seals, and named in a warning.

**The first fix** compared the two files from their starts. It still deleted a copy that began with a lost block or had a damaged length, and any lost blocks if the fresh audit ended before them. That is so for every audit of a restored fleet that has no order yet.
Keeping every longer copy would have made programs that use one file for many stretches fail at the seventeenth, so the sources are asked.

**Tests.** `TestAFreshAuditKeepsTheBlocksThatAnOrderGaveUp` draws the order's height and the new log's length. `TestAFreshAuditDeletesOnlyACopyWhoseBlocksTheLogHas` also draws the copy's start, its damage and the audit's end, and fails with the first fix.

**Cost.** A fresh audit reads the start of each record of both files, and may wait up to 10 s for one more block. It keeps the copy if no source gives that.
