# 1162: a fresh audit deleted the only copy of blocks that an order gave up

Date: 2027-01-10. Commit: 9560faa2. Status: current.

**Found by** a model that tested the fix of [1121](bug-1121-resumed-audit-cuts-behind-damage.md). An audit was killed before its first save. After a restart order the same command passed, and the lost blocks had gone from its export.

**Cause.** Without a saved state the run starts afresh, and a success deletes the copy of the earlier export, whatever that has.

**Fix.** A copy of a raw log that begins with the same block and then has another is kept with its seals, and named in a warning. A copy of another stretch is still deleted, or programs that use one file for many would fail at the seventeenth.

**Test.** `TestAFreshAuditKeepsTheBlocksThatAnOrderGaveUp` draws the order's height and the new log's length, and fails without it.

**Cost.** A fresh audit reads the copy and its export once more. It also keeps a copy that differs only by damage.

**What remains.** A copy whose first block is itself a lost one, or whose lengths are damaged before the logs part, is deleted as before. So are lost blocks if the fresh audit ends at the order's block or earlier.
