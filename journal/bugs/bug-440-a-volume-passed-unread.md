# 440: a volume passed for the log's own when a block could not be read

Date: 2027-01-09. Commit: 2e56cfb. Status: current.

**How it showed.** A model that read the fix of 203 suspected it, and a test of the keeper showed it. It was not shown on real processes: it takes two logs with the same time and position at one height.

**Cause.** The comparison passed over each shard that it could not cut, and then said that the volume matched.

**Fix.** Such a volume is unproven. The validator fetches all of its blocks, not just the last, and claims nothing until they match.

**Test.** `TestAVolumeIsNotTakenForTheLogsOwnWhileABlockOfItCannotBeRead`, which failed without the fix.

**Cost.** A start may fetch one volume's blocks.
