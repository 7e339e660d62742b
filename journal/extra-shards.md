# A few shards that a lot draws let a fleet drop blocks while a third is silent

Date: 2027-01-10. Commit: 20c686d4. Status: current.

**The problem.** Dropping took 880 claims of 960, so [81 silent validators filled every disk](bugs/bug-139-silence-stops-dropping.md). A rule that outlasts 319 must drop on 641 claims.
Of those, 319 may lie and 240 be lost. So any 82 validators must be able to decode, and their shares may be only 21 different shards.

| Option | A disk grows by, among 960 | Verdict |
|---|---|---|
| Stay whole | 82/81 of the log | What it was |
| Lay the silent's shards over those that answer | 1.5/81 | Unsafe: 82 holders still have as few as 31 shards |
| A second code, of 21 in 240 | 4.9/81 | Safe by counting. It needs a second chain of descriptors, and agreement on where that begins |
| A shard of its own for each validator, from genesis | 1/81 | Safe by counting. Every repair and a third of all reads would decode a volume, coding costs four times as much, and no existing network gains |
| **Further shards of the same 240, drawn by lot** | 6/81 | The descriptors name them already, and any twin or whole block gives them |

**Why five are enough.** Some 82 validators fall short only if 80 shards are all that they have. There are 2^216 such sets of shards. At most 320 validators have their own share in one, which gives 2^258 sets of 82.
One validator's five extras all lie in the set with a chance of 2^-8.1, and all 82 validators' with 2^-665. The sum is 2^-190, where the rule asks for 2^-64. With four it is 2^-55.
The lot depends only on the volume's number and the validator's ID, so nobody can steer it, and a move changes at most one extra.

| Validators | Shards needed | Each keeps | Claims needed | Without extras |
|---|---|---|---|---|
| 16 | 2 | 2 | 10 | 14 |
| 28 | 3 | 3 | 17 | 25 |
| 120 | 11 | 7 | 79 | 110 |
| 240 | 21 | 6 | 160 | 220 |
| 960 | 81 | 6 | 622 | 880 |

**A small fleet gains little.** Among 16, the two that are left must have everything, so no format could keep less than half of the log. This one keeps as much as the log, where whole blocks and a share took one and a half times that.

**What was wrong at first.**

- Validators' safe heights differ a little, so claims that begin at each one's own would not all cover the lowest. A claim therefore also says that all below it is safe. That excuses fetching, and deletes nothing.
- Beginning after `retention.keep` would have had a fleet with a keep of one minute make extras during [a large repair](bugs/bug-116-one-slow-mender-made-all-slow.md), in which nothing became safe for four minutes.

**Costs.** The blocks that were whole when an outage began stay so until it ends. Extras are not bound into tomes, so a start reads all of them before the validator is `complete`.
A gathering of such a volume draws every validator's lot. None of this has been timed, or has run on over 16 real processes. `spec/shares.m` does not model it.

**Tests that changed.** `TestNothingIsDroppedWithoutRoomToLoseARegion`, `TestOldClaimsAndHearsayDeleteNothing` and `TestLiarsCannotClaimForOthersOrMakeABlockSafe` required that nothing is dropped while too many are down, which was the bug.
Their disks now refuse extras, so they hold the shares alone to the same limits. `TestNothingIsDroppedOnExtraShardsWithoutRoomToLoseARegion` and `TestHearsayDeletesNoExtraShard` do the same for extras.
The simulator's referee accepts a drop that its old count refuses only if it has tried every set of too few shards against what honest disks have stored.
