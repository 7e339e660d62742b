# 269: deadlines ignored round trips

Date: 2027-01-09. Commit: 2e56cfb. Status: current.

**How it showed.** A model that tested agreement put one member of four 150 ms away, and killed another. Transfers waited for up to 55 s. A healthy fleet that was 170 ms apart kept deposing its leaders.

**Cause.** Deadlines followed how late batches came and how long seals took. Neither shows a committee's own votes, and both are forgotten within seconds on an idle log.

**Fix.** One more measure, the trip (`pacemaker/trip.go`). It is the shortest second phase of the last eight seals. It also grows while a committee's batches come and are not ordered, which every validator sees.
Fences, probes, the wait for late commits and each step of a change of view last at least that long. It is capped at 500 ms, and the tenure is as it was.

**What failed.** Counting only first tries left waits of 13 s on real processes: the leader gave up on the distant commit, and its second try taught nothing.
A stalled committee got less than a trip to show that it worked, and so stayed stalled for 30 s.
Letting the trip excuse a slow leader of the seal let that leader excuse itself, which `TestSlowLeadersOfTheSealAreNotToleratedLongerAndLonger` caught.

**Tests.** In simulated time, `TestACommitteeThatNeedsADistantMemberGoesOn` had waits of 9 to 12 s without the fix, and `TestADistantCommitteeKeepsItsLeader` up to 20 s. Both scripts hold.

**Cost.** Liars that have a committee fenced three times or more lengthen everyone's fence, from 180 ms to between 400 and 600, for up to four minutes, or [until it orders a slot quickly](bug-600-a-past-outage-kept-deadlines-long.md). A dead committee's slots are then waited for too.
