# 415: a disk that e0575b3 had rebuilt was doubted at the next upgrade

Date: 2027-01-09. Commit: 2e56cfb. Status: current.

**Found by** a model that tried the fix of [101](bug-101-unmarked-backups.md).

**How it showed.** A validator went back to e0575b3, lost its disk and rejoined. After the next upgrade it did not trust its write-ahead log, so a log that needed its vote stood still.

**Cause.** The new folder had no stamp, and the trail named a run. A backup from before the first upgrade looks the same.

**Fix.** A folder whose last block is later than the trail's last write, by more than the allowed skew, is not judged by that trail's run.

**Not built.** A height in the trail. Trails that exist have none, and 2e56cfb would take a longer line for a torn one.

**What is left.** A stamped folder that was copied while e0575b3 ran is still doubted once, as any copy is.

**Test.** The case "one rebuilt without stamps since" of `TestOnlyAFolderThatMayLackVotesIsDoubted` fails without the fix. With the real e0575b3, the validator resumed after the upgrade.

**Cost.** One block is read at each start. If a validator's clock is slow by more than an old disk's age, the trail misses that disk.
