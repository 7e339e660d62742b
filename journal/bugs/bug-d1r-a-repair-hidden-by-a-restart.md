# D1r: a restart hid a repaired block behind its damaged copy

Date: 2027-01-06. Commit: d7805bf. Status: current.

**How it showed.** An independent tester suspected it from the code, and a test of the store confirmed it. It was not tried on real processes. A block was damaged, fetched again and stored.
After a restart it was gone again, although the sound copy was on the disk. Had the peers lost theirs meanwhile, nobody could have served it.

**Cause.** The segment for fetched blocks stays open while the write-ahead log goes on to higher numbers. A start reads the indexes in order of number, and believes the last that lists a block.

**Fix.** Blocks that a later segment lists go into a new segment, which has the highest number.
Turning to an older copy when a read fails was rejected: that copy could be of a restoration that was never finished, and so of a false log.

**Test.** `TestARepairOutlastsARestart`.

**Cost.** At most one more small segment for each segment of the write-ahead log. A block that is hidden already is fetched once more.

**Tried by another.** An independent tester damaged blocks of a running archive, on real processes, while an older segment for fetched blocks was open. The damage was in finished segments, in the newest one,
and in a segment of repairs. An audit brought it to light, and it was repaired. After each of five restarts, by SIGKILL or SIGTERM, no block was found damaged or fetched again. Nothing was found.
