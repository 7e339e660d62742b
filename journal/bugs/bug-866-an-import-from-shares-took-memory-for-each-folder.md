# 866: an import from shares took memory for each folder, and read their square

Date: 2027-01-10. Commit: 5151f1b8. Status: current.

**Found by** a model that tested coded history.

**How it showed.** An import of 40 MiB from 27 folders took 920 MiB of memory, and read 9,900 MiB.

**Cause.** Each folder had a salvage of its own, which read every folder's share.

**Fix.** One salvage serves all, by the descriptor's hash, and stops reading once it has enough shares.

**Test.** `TestASalvageReadsAndDecodesEachVolumeOnceForAllDisks` fails without it.

**Cost.** Not measured. Nor were the memory and the reads after the fix.
