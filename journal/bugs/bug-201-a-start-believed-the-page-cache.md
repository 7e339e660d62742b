# 201: after a failed sync, a start believed the page cache

Date: 2027-01-08. Commit: e0575b3. Status: current.

**How it showed.** A model that tested losses of power and failing disks found it. All four disks failed writes for 3 s. The validators exited, were started again and went on. After a reboot, the last block before the fault was on no disk, and none started.

**Cause.** Linux keeps a page whose write has failed, and calls it clean. The start read the block from that page, and its own sync then succeeded without writing. It dropped the votes that could have sealed the block again.

**Fix.** Every file that is written in place is opened through `internal/runtime/store/pagecache.go`, which syncs it and drops it from the cache at its first opening. The start then sees what a loss of power would have left.
Dropping is only advice, so a start also writes again the end of a segment that no recorded sync covers. It syncs the folders of shares too, since a killed process may have left a name unsynced.

**Tests.** `internal/lab/testdisk/cache.go` behaves as Linux does. `TestEveryFailedSync` fails each sync of the log, checkpoints, profiles, shares and marks in turn, restarts, and requires that all that is then held outlasts a reboot.
It also runs with pages that cannot be dropped. Without the fix it fails for the log. It showed no loss in the other kinds of file.

**Cost.** One sync of each old file that a process opens. A restart reads its checkpoint and log from the disk, even if they were cached.

**Not taken.** Copying the believed blocks into the new segment covers only the log, and leaves two copies of which a start must choose.
