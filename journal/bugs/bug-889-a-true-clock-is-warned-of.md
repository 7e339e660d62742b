# 889: a true clock and an honest leader are warned of (open)

Date: 2027-01-10. Commit: 5151f1b8. Status: current.

**How it showed.** A model that tested crowded machines cut a region off again and again. Two to five of its eight validators logged `clock_skew`, although all shared one clock. The manual then tells their operators to check it.
Once, on a real fleet, 14 members of one committee logged `censorship_suspected` of an honest leader that had taken over 2 s before. That did not repeat in six blackouts of 28 validators.

**Cause.** A draft that was on its way when a cut began arrives seconds late. Any two such drafts cause the warning, if no timely one came between (`awaitHeaderTime` in `seal/vote.go`).
The second warning's cause is not known. A guess is that a late leader passes its slot, which is no fence, so that members count it as idle.

**Status: open.** Blame the clock only after eight headers in a row that are about equally old. A prototype ended the warning in three runs of three. Two equally old headers were not enough, since regular cuts make those.
`TestOnlyTheSecondOldHeaderInARowIsBlamedOnTheClock` would change with it.

**Test.** `TestDraftsThatCutsHeldUpAreNotBlamedOnTheClock` is expected to fail, and passes with the prototype. None shows the second warning, since its cause is not known.
There is a lead: with a delay of 700 ms, the test of [886](bug-886-one-slow-member-costs-a-leader.md) logged it six times, and nobody lies there.
