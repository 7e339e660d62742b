# H10: clocks that were all fast stop the log (open)

Date: 2027-01-05. Commit: f94e435. Status: superseded by [silence is not consent](../silence-is-not-consent.md).

**How it shows.** All validators' clocks are a day fast for 5 s, and are then put right. Nothing is sealed for a day. No answer is wrong.
An independent review of consensus found it.

**Cause.** A header's time must be later than the last one's, and within 1.5 s of a voter's clock. Once a quorum has sealed a time in the future, no header can be both.

**No rule keeps both promises.** The bound (G3) promises a seal within B whenever honest clocks agree with one another. G6 promises that a header's time grows, and is within 1.5 s of an honest clock.
Let all clocks read t + D for as long as B, and then t again. They always agree.

1. By G3 a header is sealed while they are fast. By G6 its time is at least t + D − 1.5 s.
2. By G6 the next header's time is later, so no honest clock allows it before it reads t + D − 3 s.
3. By G3 that header is sealed within B of the correction, when the clocks read t + 2B at most.

So for D over 2B + 3 s one promise breaks, whatever validators know or do. A monotonic clock shows that there was a step, but not which side of it was right. The only choice is which promise to break.

**What was tried.** The first two were built as trials, and run for two minutes of simulated time in the test's fleet of four. For the third, only its effect on the clocks was played.

| Way | What happened | What it breaks |
|---|---|---|
| Voters accept the least step past the parent, whatever their clocks say | 114 blocks, and no round: a header may close only rounds that are due at its own time. The test would pass, and no transfer could commit | G6, and still G3. Unless it is kept for parents that are far ahead, a lying leader can also stop the time at will |
| A validator that starts far behind the last header takes that header's time for its clock | 186 blocks, all dated a day ahead | G6, for good unless it is slowed; at 8% a day takes twelve. Meanwhile every payment with a deadline under a day is finally `expired`, such holds end at once, and a horizon under a day makes new keys `forgotten`. Validators no longer vote by their own clocks, which is all that bounds a lying leader's dates |
| A running validator ignores steps of its clock | All clocks were 10 s slow and were put right. Each restart took the true time, and with two of four restarted nothing was sealed | G6 after each true correction, so that payments post after their real deadlines; and then the rolling restart (O1). It does nothing for clocks that are fast at the start |
| Refuse a header that is long after the last | Not built | A blackout looks just the same (O4) |
| Let the time go back | Not built | Entries that have expired would come before their deadlines again. Statements by date, and horizons, search by a time that only grows |

Each of those makes final results by a false time, with nobody's consent, or stops the log although every clock is right. A halt does neither, so it stays. The [operators' guide](../../docs/operate/recovery.md#clocks-that-were-all-fast) gives two ways out.
Its second is the second row above, chosen by people who know which clocks were right.

**Horizons.** While the log's time is ahead by more than a gateway's horizon, that gateway calls new keys `forgotten`, and submits nothing. An independent tester of the promises saw it with clocks an hour fast and `--horizon 40s`.
The gateway drops keys by the log's time, so by its own clock it could take a key that it has dropped, and pay twice. The refusal stays, and both guides now name it.

**Tests.** `TestTheLogGoesOnAfterClocksThatWereAllFast` is expected to fail. `TestTheLogGoesOnOnceClocksHaveReachedItsTime` tries both ways out, in simulated time.

**Tried by another.** The proof holds, by reading, if steps 1 and 3 each have a bundle that is first sent then. So no rule mends all of H10. It says nothing of clocks that are fast for less than B, or by less than 2B + 3 s.
The test's 5 s are just under its fleet's B of 5.6 s. A validator that did not vote for some seconds after its clock had stepped forward would outlast such a case. But it could not see a clock that is
fast when it starts, as the test's are, and its pause would come out of the bound at every true correction. That was not built.
