# 139: a twelfth of the fleet could stop all dropping by silence

Date: 2027-01-09. Commit: 2e56cfb. Status: current.

**How it showed.** It was known from the design of coded history. Among 16 simulated keepers with five silent, nothing is dropped.

**Cause.** Dropping takes 880 claims of 960, so that the shares outlive 319 liars and the loss of a quarter.

**Why no rule mends it under shares 1.** A rule that outlasts 319 silent liars must drop on 641 claims. It hears just the same if the silent are honest and have nothing yet, and 319 of the 641 lie.
Once a quarter is lost too, 82 holders are left. With four twins for each shard, they may have only 21 different shards of the 81 that are needed. That would trade a full disk for lost blocks.

| Weighed | Verdict |
|---|---|
| Fall back to 641 claims after a wait, or when a disk fills | The loss above. A wait does not show who is honest |
| Some validators keep whole blocks by a rota, while claims are few | Any 82 may be the ones left, so nearly all would have to |
| A shard of its own for each validator, 81 of 960 | Safe, with one holder to spare. It is another format, and each repair then fetches the whole log |
| Drop once f+1 and a quarter more keep every block | Safe, and of no use by default |

**The attempt.** The first was built, in code that was not kept. With five of 16 silent, 52 blocks were then dropped, so the expected failure passed.
A second test there lets five of the claimants lie and loses four more validators, as the guarantee allows. Dropped blocks could no longer be read, with seven honest disks left.
The keepers hear the same in both tests until they drop, so no rule passes both. Only another format, with more shards for each validator, could.

Extra shards for the silent were weighed again with [the panel](../coding-once.md). Taking further ones of the 240 proves nothing by counting, since each then has as many more holders. That was taken to call for new shards, which was wrong.

**Fix,** on 2027-01-10. The proof need not be by counting. If a lot draws the further shards, a union bound shows that five make any 82 holders enough. See [extra shards](../extra-shards.md).

**Tests.** `TestAThirdOfTheFleetCannotStopDroppingBySilence` was expected to fail, and passes. `TestHistoryOutlivesTheSilentAllLiarsAndAQuarter` is the loss that the first attempt caused.
`TestCodedHistoryIsDroppedSafelyWhileAThirdIsSilent` runs the simulator, and `TestBlocksAreDroppedWhileAQuarterIsDown` real processes.

**Cost.** While validators are silent, a disk in a full fleet grows by 6/81 of the log, in place of a 78th. [Extra shards](../extra-shards.md) has the other costs, none of which was timed.

**Left.** Before protocol 7 nothing is dropped while they are silent. In a small fleet blocks are dropped, but the shards that replace them are as large. Both cases of `TestSilenceDoesNotMakeEveryDiskGrowWithTheWholeLog` are expected to fail.
