# H14: no audit could read the log until a quorum was back

Date: 2027-01-06. Commit: d7805bf. Status: current.

**How it showed.** An independent tester of the operator's tools killed four validators and started two. `audit --until`, which needs no quorum, failed with
"this validator has not reached the present yet". Nobody could check or export what the disks held before deciding on `--trust-journal`.

**Cause.** A validator refused every client until it was current, and after a restart that takes a quorum.

**Fix.** It now gives an auditor its blocks, receipts and amendments. Processors are refused as before. It never says where the log ends ([W6](bug-w6-where-an-audit-ends.md)):

- Its `Routes` have the height 2^64 - 1, which confirms no end, in an older audit either. The audit asks what it holds with a request for no blocks, and checks the seal of that block.
  So its roster still exposes a log of retired keys.
- It refuses a block above its head, where a current validator answers that there is none.
- An audit that has waited in vain for `--until` calls the position missing only if a quorum has confirmed the end. Otherwise it asks again: its wait may have begun at a laggard's height.
- A follower that has heard no current validator still fails when it is interrupted.

Such a validator may admit an auditor that has since been removed. It serves nothing above its own head, and so nothing from after the removal.
Checkpoints have no such bound while one is being restored, so they are still refused.

**Tests.** `TestAValidatorThatIsNotCurrentGivesAnAuditorItsLogButNotTheEnd`, `TestAfterABlackoutAnAuditReadsTheLogUpToAPosition`, `TestValidatorsThatAreNotCurrentAreNoWitnessesOfTheEnd`,
`TestALaggardsHeightMakesNoPositionMissing` and `TestRetiredKeysAreFoundOutByAValidatorThatIsNotCurrent`.

**Cost.** No format changes, but that height has a new meaning. A liar that gives it and then stays silent makes a survey 4 s longer.

**Tried by another.** On real processes, `--until` worked after a blackout from a lone laggard, from a laggard or a wiped validator beside a full log, and across an amendment. With none
of them current, no audit claimed an end. A removed auditor that followed a validator while it caught up got no payment from after the removal. Two things failed, at `2220615`.
A follower that started in the outage, and then read the live log for 15 s, still failed when interrupted: only a survey counts as hearing a current validator, and the next was a minute away.
Before this fix it gave its report. And two current validators of four, with the others down, were enough for `--until` to call a position missing, so that does not always take a quorum.
