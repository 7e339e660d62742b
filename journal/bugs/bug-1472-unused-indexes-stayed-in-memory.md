# 1472: the indexes of old segments stayed in memory

Date: 2027-01-10. Commit: afa3d460. Status: current.

**How it showed.** In a model's heap profiles of [the soak](bug-127-the-cache-of-shards.md), the archive's list of blocks gained 256 KiB in nine minutes, steadily. Validators with small segments did not.

**Cause.** The store kept the indexes of the last sixteen segments that it had finished or read, whether or not anyone wanted them. With 8,192 blocks in each, that is 4 MiB, which took the soak's archive over two hours to reach.

**Fix.** An index is let go a minute after its last use. The bound of sixteen stays, and now drops the one that was used longest ago.

**Test.** `TestOnlyIndexesThatAreInUseStayInMemory` reads drawn blocks at drawn times.

**Cost.** The first reader of an old segment after a minute waits for one more read, of up to 256 KiB.
