# H14: no audit could read the log until a quorum was back

Date: 2027-01-06. Commit: d7805bf. Status: current.

**How it showed.** An independent tester of the operator's tools killed four validators and started two. `audit --until`, which needs no quorum, failed with
"this validator has not reached the present yet". Nobody could check or export what the disks held before deciding on `--trust-journal`.

**Cause.** A validator refused every client until it was current, and after a restart that takes a quorum.

**Fix.** It now gives an auditor its blocks, receipts and amendments. Processors are refused as before. It never says where the log ends ([W6](bug-w6-where-an-audit-ends.md)):

- Its `Routes` have the height 2^64 - 1, which confirms no end, in an older audit either. The audit asks what it holds with a request for no blocks, and checks the seal of that block.
  So its roster still exposes a log of retired keys.
- It refuses a block above its head, where a current validator answers that there is none.
- An audit that has waited in vain for `--until` asks everyone again, and reads as far as they prove. It calls the position missing only if it has then read one block
  more than a quorum held, since a quorum may not know of the last seal. Otherwise the log is unavailable.
- A follower that has heard no current validator asks everyone again at each new block, and once more when it is interrupted. If there is still none, it fails.

Such a validator may admit an auditor that has since been removed. It serves nothing above its own head, and so nothing from after the removal.
Checkpoints have no such bound while one is being restored, so they are still refused.

**What the first fix got wrong.** Another independent tester, who tried to break it, found two things.

- A follower that started in an outage failed when interrupted, though it had followed the live log. Only surveys told it who was current, and the next was a minute away.
- With two of four validators killed, `--until` said "it is missing" on the word of two. Only a wait that ran out asked for a quorum, and not one that ended because more than may lie
  had no next block. Liars and one validator that is cut off could so deny a logged position.

Tests then showed three more ways to that false answer: one named validator that is behind, a quorum's word from before the wait, and a quorum that had missed the last seal.
Asking `confirmed` on the second path too would have left all three.

**Tests.** `TestAValidatorThatIsNotCurrentGivesAnAuditorItsLogButNotTheEnd`, `TestAfterABlackoutAnAuditReadsTheLogUpToAPosition`, `TestValidatorsThatAreNotCurrentAreNoWitnessesOfTheEnd`,
`TestALaggardsHeightMakesNoPositionMissing`, `TestRetiredKeysAreFoundOutByAValidatorThatIsNotCurrent`, `TestAValidatorThatLacksAPositionDoesNotMakeItMissing`,
`TestOldWordsOnTheEndMakeNoPositionMissing`, `TestAPositionIsMissingFromALogThatGoesOnWithoutIt`, `TestAFollowerThatIsInterruptedAsAnOutageEndsGivesItsResult`
and `TestAFollowerNoticesThatValidatorsHaveBecomeCurrent`.

**Cost.** No format changes, but that height has a new meaning. A liar that gives it and then stays silent makes a survey 4 s longer.
While nothing is sealed, an audit to a position that is not there fails one `--patience` later than it did. A follower that has heard nobody current takes a survey's time to stop.

**Tried by another.** On real processes, `--until` worked after a blackout from a lone laggard, from a laggard or a wiped validator beside a full log, and across an amendment. With none
of them current, no audit claimed an end. A removed auditor that followed a validator while it caught up got no payment from after the removal. Two things failed, at `2220615`.
A follower that started in the outage, and then read the live log for 15 s, still failed when interrupted: only a survey counts as hearing a current validator, and the next was a minute away.
Before this fix it gave its report. And two current validators of four, with the others down, were enough for `--until` to call a position missing, so that does not always take a quorum.

A third tester tried `0df33ae` on real processes, and found nothing wrong. A position that was not there was called missing while the log moved, also with two of seven validators
giving false answers. A confirmed one never was: a cut-off validator, alone, named or beside a cut-off liar, gave `the log is unavailable`. Followers that began in a blackout
gave their report once a quorum was back, and one that was interrupted with every validator frozen or dead failed in 4 s.
