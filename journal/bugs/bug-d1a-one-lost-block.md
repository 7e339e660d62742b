# D1a: one block that nobody had kept all older ones from being fetched (partly open)

Date: 2027-01-06. Commit: 0b86ed1. Status: superseded by [old blocks proved by hashes](../old-blocks-by-hashes.md).

**How it showed.** By reading, and then in a test. Every peer lacked block 37 of 59. After an hour of simulated time, a wiped validator still lacked blocks 1 to 40.
So each disk that was replaced took away a copy of blocks that could have been saved. It never said `complete`.
Who found it was not recorded.

**Cause.** There were three. A hole is filled from the top, since each block is known by the one above it, and a missing block ended that descent. Blocks are asked for eight at a time from the
lowest, so those just above the missing one never came either. And the list of peers was made once, so one that joined while the hole lasted was never asked.

**Fix.** Eight blocks that fail are asked for one by one, so all above the missing one come. The list of peers follows the roster.

**What was tried and failed.** The descent leapt over the missing block, and went on from one whose seal had too few retired keys to be a forgery. Another engineer broke that: a validator that was cut off while keys were
replaced judged seals by its old roster, and stored 71 forged blocks from one liar, which only had to withhold the block above them. Allowing a leap only while the head is fresh stopped that attack, but rests on the
validator's clock, and no answer may be wrong whatever clocks do. The old bug needs a block to have been lost already, which takes more faults than are allowed, and the new one did not. So the leap was taken out,
and every stored block is chained to the head.

**Second fix.** One chain of hashes does lead past a lost block. A header names a checkpoint's manifest, and that names every block of its scan. A descent that is stuck now fetches the manifests of the head's
checkpoint and of the one before, which are the two that peers hold. It goes on from the highest block below the lost one that they name (`catchup/bridge.go`). Every stored block is still chained to the head, and no seal
or clock is believed. A liar that withholds a block gains only that older ones come first. With the default settings, this helps while the lost block is no more than about ten minutes old.

**Still open.** Other blocks below a lost one are not fetched. They stay on the disks that hold them. They are of two kinds.

*For those between the lost block and the last block of a scan before it, no safe fix exists in this format.* A header's hash is written only in the next header, and in the manifest of a scan that covers it. So every chain from the head to such a
block B runs through the lost header, of which the validator has only the hash. Tips are running hashes of bundles, and do not cover B's header. Take a copy of B with another time in it, and with later ones changed to match, up to the lost one.
Nothing that the validator can compute from the head tells the copy from B, so only seals or peers' words could. Those count only if their keys are not retired. A validator that is cut off cannot know that, which is how the leap was broken.
A newly sealed nonce of its own could show that they were not, but the block would still rest on its seal and not on the head. Block 36 of the test is such a block.

*Those from an older scan down could be fetched safely, but are not.* The block above the lost one names a manifest that peers have deleted. Validators could keep every manifest and fetch those that they lack, which adds a kind of
stored data, of about 1.4 MB for each checkpoint of 150 million accounts. Or one could compute it again, by replaying the log from genesis on a second state. Either would limit the loss to the blocks since a checkpoint. The second was not tried.

**Keeping every manifest was tried, and not taken.** The store renamed a manifest where it deletes it, and served it, and a stuck descent fetched the one that the block above its hole names. It was run in the test's log, with scans that end at 23, 35, 47 and 59.

| Lost block | Holes, if peers have kept their disks | Holes, if peers have refilled theirs |
|---|---|---|
| 37 | 36 and 37 | 1 to 37 |
| 30 | 30 | 1 to 30 |
| 20 | 1 to 20, since block 21 names no manifest | 1 to 20 |

So it works only while some peer has the disk on which it computed that manifest. A refilled disk has the blocks but no old manifests, and disks that are replaced one after another are just what this bug is about.
To hold, manifests would have to be fetched, checked, counted for `complete` and pruned as blocks are, and found by walking down from the head. That is a new kind of stored data, of about 500 MB a day at full size, and was not built.
Block 36 would stay missing even then.

**Tests.** `TestABlockThatNobodyHasHoldsUpNoOthers`, whose part "below it" is expected to fail, and `TestANewValidatorIsAskedForABlockThatNobodyHad`. Each fails without the fix.
`TestAValidatorThatIsCutOffTakesNoForgeryBelowAGap` is the attack on the leap. TestBlocksBelowALostOneComeIfAManifestNamesThem fails without the second fix,
and TestAManifestLeadsToNoForgery if the manifest is not checked. All are in simulated time.

**Cost.** A sweep over a hole that cannot be filled makes more requests before it gives up. It also fetches each new manifest once, and keeps the hashes of four. No format changes.

**Tried by another.** By reading, a stretch is split only once, so a descent has at most 23, and each single block is kept only if the one above names it. Without the split, the test's hole reaches three blocks higher.

Another tester tried the second fix on four real validators under load. One block between the last two checkpoints was damaged in three, and the fourth was wiped. In three of four runs it had the blocks from the older checkpoint down
after about 14 s, also across a kill, and stopped at a second lost block. In the other it had none by the next checkpoint, some 20 s later, and the cause was not traced. It never said `complete`, and an audit of it failed at the hole.
Once one copy was mended, all became `complete`, and its log was the same byte for byte. Liars were not tried.
