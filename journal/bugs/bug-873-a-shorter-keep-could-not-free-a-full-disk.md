# 873: a shorter `retention.keep` could not free a full disk, and reserves stopped dropping early

Date: 2027-01-10. Commit: 5151f1b8. Status: current.

**Found by** a model that tested other testers' leads.

**How it showed.** Every start on a full disk exited, whatever its settings. And with 24 seats and 4 reserves, it took 27 claims of 28 to drop a block, where the guide says 25.

**Cause.** A start writes before it can hear a claim. The number of shards went by the seats, so reserves only added twins.

**Fix.** A start on a nearly full disk first deletes the blocks that are older than `retention.keep`, at or below its `safe` mark, and whose shares it reads back.
That alone freed nothing on a disk of 64 MiB, whose whole log was one segment. So a segment is now at most a sixteenth of its disk.
A network that is founded under protocol 7 has a shard for every four validators, and needs as many shards as before.

**What else was considered.** A file of ballast would be used up by a supervisor's restarts, before anyone had changed the setting.

**Tests.** `TestAShorterKeepFreesAFullDisk`, `TestOnlySafeAndOldBlocksWhoseSharesAreHeldAreExpendable` and `TestReservesLeaveATwelfthOfANewFleetToSpare` fail without it.

**Cost.** That start goes by old claims. The fleet may have lost shares since, but the only other remedy was an empty folder.

**What remains.** Genesis fixes the code, and an older network truly needs those claims, so the guide now gives its numbers.

**Read by a model that tested the fix.** `node import` and `node mark-restored` dropped blocks too, in the very disaster that makes old claims false. Only a start does so now.

**A restored backup still went by its old claims.** A start now drops nothing while the folder has lost its votes, as every marked or copied one has. It never drops a block that a restart order has kept, and none at all until a checkpoint names that order.
Three more cases of `TestAShorterKeepFreesAFullDisk` fail without that, and `TestOldClaimsCountOnlyAboveTheLastRestartOrder` has the rest. The cost is that such a disk, if it is full, must be enlarged. An intact folder that nobody marks in a disaster still cannot tell.

**Archives could not free a full disk either,** since only a running validator asked them. A start on a nearly full disk without coded history now asks them before its first write, by the same rule and with the rosters of its newest checkpoint.
A model that tested this had it prune on the word of an archive that had been removed since that checkpoint. So the archives must be enough under the later amendments that they show, too: `TestAHearingJudgesArchivesByTheRosterThatTheyShow`.
The hearing can delay such a start by 10 s. `TestArchivesFreeAFullDisk` was expected to fail, and passes. `TestAFullDiskIsNotPrunedOnTheWordOfTooFewArchives` guards the rule.
