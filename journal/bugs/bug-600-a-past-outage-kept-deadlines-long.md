# 600: a committee's past outage kept every deadline long

Date: 2027-01-09. Commit: d79a3ef. Status: current.

**How it showed.** In CI, `TestLeadersAreReplaced` saw receipts stop for 1.32 s after the seal's leader was killed. Its limit is 1.25 s, and the usual gap 0.4 s.
It came again in 4 of 60 runs on busy cores, at 1.28 to 1.36 s. The other runs took 0.31 to 0.62 s, and 15 of e0575b3 took 0.28 to 0.53 s. That is within the published 2.4 s, but a regression.

**Cause.** The fix of [269](bug-269-deadlines-and-round-trips.md) raises the trip while a committee's batches come and are fenced. It fell by only 100 ms a minute, even if the committee was quick again.
A committee that lacked its quorum for one to three seconds thus left the trip at its cap of 500 ms, and above 150 ms for over three minutes. A dead leader then cost a fence of 600 ms and a silence of 750 ms.
A start on busy cores is often such an outage, since validators that miss the first blocks wait 2 s before they vote.

**Wrong guesses.** Both victims sat in one committee, and the seal was in view 2, which looked like two changes of leader. But a turn has two views.
Eight forced arrangements of the victims and their successors gave the same median, 0.42 to 0.44 s in simulated time. The stretch for a slow machine was the second guess, but seals took 35 ms before one such gap.

**Fix.** A slot that is ordered shows how long its committee really takes: from its round to the draft, and from the draft to the seal. The committee's trip is at most the longer of the two (`pacemaker/trip.go`).
Half of their sum would be too little where only the committee's leader is distant.

**Test.** `TestACommitteesPastOutageDoesNotDelayAChangeOfLeader` has gaps of 1.06 to 1.35 s without the fix, and under 0.5 s with it. The test that failed is unchanged.

**Cost.** A committee that needs its distant member only now and then has three slots or more fenced each time, until the trip is learnt again.
A leader of the seal that dies during another committee's outage still costs up to 1.35 s.

**What is left of the test's margin.** After the fix, 55 runs as in CI had a median of 0.38 s, and at worst 0.92 s. No forced arrangement exceeded 0.55 s: 48 runs with two victims, and 50 with a dead committee that had up to five leaders in a row.
A leader that dies while it announces a seal leaves the fleet at two heights, which cost up to 0.9 s in simulated time. Under forced pauses on shared cores, two networks once stood still for 1.6 s at the same moment, probably for their disk.
