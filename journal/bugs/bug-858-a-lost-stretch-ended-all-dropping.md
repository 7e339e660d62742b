# 858: after a stretch of the log was lost, no block was dropped again

Date: 2027-01-10. Commit: 5151f1b8. Status: current.

**Found by** a model that tested coded history.

**How it showed.** Fifteen validators of 16 came back from backups that were older than the survivor's whole blocks. After the order, none of them coded another volume, so no disk stopped growing.

**Cause.** Each descriptor names the one before. A keeper could not code the hole, and took others' descriptors only from over a third of the fleet. `Safe` could not pass a volume that nobody holds, either.

**Fix.** `internal/protocol/shares/bridge.go`. Below an order, once its holes have not shrunk for five beats, a keeper codes up to the hole and takes from any one peer only the descriptors that cross it. `Safe` may then pass those volumes, and their blocks stay wanted whole.

**What else was considered.**

| Option | Verdict |
|---|---|
| A new origin at each order | The volumes' numbers would have to jump, and shelves, tomes and searches count on dense ones |
| A descriptor that says "not coded" | Backups of different ages make different chains. The survivors' shares then fit none, so a late disk could not bring the stretch back |
| Take the survivor's whole chain | A liar could name false shards for blocks that are not lost, and have them dropped |
| **Take only what crosses the hole** | There is one chain, no new format, and late disks repair it |

**Tests.** `TestCodingGoesOnAboveAStretchThatAnOrderHasLost` draws the backups' ages and the stretch, and fails without it. `TestALonePeerIsBelievedOnlyAboutWhatIsLost` forges the descriptors.

**Cost.** Blocks below an order are decoded from shares with all checks. The whole blocks that a validator has below the hole stay until that is filled.

**What remains.** If no disk has the descriptors, coding still ends at the hole. A liar can keep the fleet from agreeing on them, and can forge those at the hole's two ends.
If the only holder of the blocks is away meanwhile, it keeps them unless the forger knew them too.

**The attempt.** In [a patch](../inventing-a-crossing.patch), a keeper that stays stranded names everything up to the order as one volume, whose shards nobody has. All make the same one, and the expected failure then passes.
But the later volumes take the numbers of the lost ones. Three late disks that had all 86 lost blocks between them took the fleet's chain, and had none 30 s later. And once every block had been imported, no validator became `complete`.
Today both cases heal, as `TestLateDisksBringBackAStretchThatWasLostWithItsDescriptors` and `TestImportedBlocksHealAStretchThatWasLostWithItsDescriptors` show. No keeper can tell a disk that is late from one that is gone.
So a fix needs two chains side by side on each shelf, or operators' word that the stretch is lost for good. Neither was built.

**Expected to fail.** `TestCodingGoesOnAboveAStretchThatIsLostWithItsDescriptors` shows that coding ends at a hole whose descriptors no disk has.
