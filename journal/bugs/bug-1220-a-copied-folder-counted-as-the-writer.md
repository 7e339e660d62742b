# 1220: a standby on a copy of the writer's folder consented to a second log

Date: 2027-01-10. Commit: 127d855b. Status: current.

**Found by** a model that tested the fix of [1061](bug-1061-a-gateway-that-lost-sight-consented.md), as a lead. A test of whole programs then showed it.

**How it showed.** A standby was started on a copy of the running main gateway's folder, and stopped as snapshots were taken. The main one paid on. With only the standby's word, the snapshots resumed.

**Cause.** A folder names the last generation that it held, so that a writer which restarts still speaks for its processor. The copy named the same one.

**Fix.** The seal's file also records its folder's inode and time of birth (`logcache/seal.go`). A copy keeps the header that the original had seen, and not the generation, so it drops that header at the first new block.

**What else was considered.** Trusting the generation only in memory would silence every idle writer that restarts with `--standby`. Taking another's bundle of that generation for proof would mistake the writer's own last bundles, and shows nothing while the original is idle.

**Cost.** A writer whose folder has been moved to another disk, and that starts with `--standby`, has no say until it pays. Earlier releases pass over the 16 further bytes.

**What remains.** A clone of a whole volume has the same inodes. That is one more way to the remainder of 1061.

**Tests.** `TestAStandbyOnACopyOfTheWritersFolderDoesNotConsent` and `TestACopyOfTheWritersFolderDoesNotHoldItsGeneration` fail without it.
