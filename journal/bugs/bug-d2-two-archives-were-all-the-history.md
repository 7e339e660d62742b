# D2: two archives were all the history

Date: 2027-01-05. Commit: 0305e46. Status: current.

**How it showed.** Five of seven validators pruned, both archives were wiped, and block 1 was gone. Seven must tolerate two faults.
An independent review of storage found it.

**Cause.** Two copies were enough, whatever the fleet's size. Two liars would have done too: they could fetch the sampled blocks from the asker.

**Fix.** The holders must be more validators than may be faulty, and belong to more operators than may be. Counting operators alone was
not enough: the guarantees allow any 319 of 960 to lie, and those could be one archive of each of 20 operators. With too few archives named, a validator keeps
everything and logs `too_few_archives`. The old rule takes `retention.accept_risk_of_loss`.

An archive that asks the questioner for a block that it has claimed does not count. One that fetches it elsewhere cannot be told from one that holds it.
No question could do that for good, since a liar may hold a block until all have pruned it. Such an archive is one of the faulty, and the rule asks for one more than all of those.

**Tests.** `TestByDefaultMoreMustHoldABlockThanMayBeFaulty`, `TestOneOperatorsArchivesAreNotEnough` and `TestAnArchiveThatFetchesWhatItIsAskedForDoesNotCount`.
`TestTheCoreSeesAnArchivesRequestsForBlocks` covers the node's part. On real processes, `TestTheLogOutlivesAsManyArchivesAsMayBeFaulty`.

**Cost.** By default a third of the fleet keeps the whole log. At full size each pruning validator then questions 320 archives for each checkpoint, which has not been measured.
A configuration with two archives stops pruning in a fleet of seven or more.

**Tried by another.** The run of [D1](bug-d1-wiped-validator-dropped-blocks.md) had three archives of seven under the default rule. Pruning went on, and nothing was lost.
By reading, the rule holds only when a block is pruned: `amend` does not know who the archives are, so it will remove them, or grow the fleet until they are too few.

**A change of the fleet.** That is now mended as far as a validator can. What the archives showed counts only for the fleet of that time, which the store keeps in the file `pruned-fleet`.
When validators join, leave or change operators, each validator asks again at once, fetches what too few show, and is not `complete` before. A new key or address changes nothing.
The tests are `TestWhatWasPrunedIsFetchedIfTooFewOfANewFleetHoldIt`, `TestWhatWasPrunedStaysSoIfEnoughOfANewFleetHoldIt`, `TestANewKeyDoesNotUndoPruning` and,
on real processes, `TestPrunedBlocksAreFetchedAgainWhenAnArchiveIsRemoved`. It costs one more small file, and an inquiry by all at once. If too few archives answer, every validator
that prunes fetches the whole log, and may fill its disk. One faulty archive can cause that, if no more are named than it takes.

**Waiting for the copies.** That left the blocks short of holders until they had been fetched, and with none if the amendment removed every archive. Now `amend submit` [calls the roll](bug-h6-too-many-joiners.md).
If validators join or leave, it refuses unless those of the new fleet that prune nothing, and hold every block up to the latest checkpoint, would be enough to prune by.
That checkpoint is the highest that more validators name than may lie. A validator that prunes does not count, whatever it holds, since it may delete that before the amendment is in force.
From when the amendment is logged, archives must suffice for the coming fleet too before anything more is pruned.

A liar that claims the log is one of the faulty, and the rule asks for one more than all of those. A silent archive delays an amendment only until another validator has been made one.
`--accept-risk-of-loss` skips the check. The log cannot make it, since it does not say who holds what.

The tests are `TestTheRunningFleetMustBearAnAmendment`, `TestNothingIsPrunedOnTheWordOfArchivesThatAreLeaving` and, on real processes, `TestTheLogOutlivesTheRemovalOfAllItsArchives`.
It costs a fleet that runs with `retention.accept_risk_of_loss` the flag at each such amendment.

**Tried by another, the roll.** `submit` fixed the checkpoint at its first call, even if there was none yet. If it then waited for voters past the first checkpoint, it counted no archives at all.
`TestArchivesAreCountedOnceTheFirstCheckpointHasCome` shows that, and it is mended. A program that sends the entry itself [must now accept the risk](bug-h6-too-many-joiners.md) too.
A move is not checked, since a lost region's validators must be moved: an archive that starts anew on an empty disk is a lost disk, and the guide now says so.
