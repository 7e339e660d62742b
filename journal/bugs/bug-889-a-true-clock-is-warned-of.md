# 889: a true clock and an honest leader are warned of

Date: 2027-01-10. Commit: 5151f1b8. Status: current.

**How it showed.** A model that tested crowded machines cut a region off again and again. Two to five of its eight validators logged `clock_skew`, although all shared one clock. The manual then tells their operators to check it.
Once, on a real fleet, 14 members of one committee logged `censorship_suspected` of an honest leader that had taken over 2 s before. That did not repeat in six blackouts of 28 validators.

**Cause.** A draft that was on its way when a cut began arrives seconds late. Any two such drafts cause the warning, if no timely one came between (`awaitHeaderTime` in `seal/vote.go`).
The second came from the haste with which members replace a leader that orders nothing. They count turns that were due before their own copy of the bundle could have reached it, and turns of a committee that the seal was not waiting for.
That is right for replacing a slow leader, and wrong for accusing it. In 800 mixed simulations, 35 runs named an honest leader, and 33 a liar.

**Fix.** The clock is blamed after eight headers in a row that are about equally old. Two were not enough, since regular cuts make those.
A leader is named only if the log knows it as leader, and it missed a turn that was not lost and that the member's copy was in time for. Leaders are replaced as before.
Of those runs, 12 still name an honest leader, and 26 a liar.

**Cost.** A wrong clock is named up to 8 s later. A censor whose slots are also lost is replaced without this warning; `committee_view` gives the reason.

**Left.** A member whose copies are lost on the way sees just what a censor's member sees. The manual says that the warning can appear when a partition begins or heals. We did not trace each of the 12.
`TestALeaderThatAMembersCopiesMissIsNotCalledACensor` is expected to fail.

**Tests.** `TestDraftsThatCutsHeldUpAreNotBlamedOnTheClock`, `TestOnlyAWrongClockIsWarnedOf` and `TestAnHonestLeaderOfASlowCommitteeIsNotCalledACensor`. The last fails in 4 of its 12 seeds without the fix.
`TestOnlyTheEighthEquallyOldHeaderIsBlamedOnTheClock` replaces TestOnlyTheSecondOldHeaderInARowIsBlamedOnTheClock, which was removed since it asked for the false warning.
