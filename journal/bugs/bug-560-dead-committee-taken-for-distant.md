# 560: a dead committee was taken for a distant one

Date: 2027-01-09. Commit: e7bd53e. Status: current.

**How it showed.** A model that tested agreement killed two members of a committee of four. The other committee's median wait rose from 0.1 to 0.5 s.
With two wrong clocks in a lane's only committee, the whole log made 3 to 6 rounds a second, of 20. Both were regressions.

**Cause.** The fix of [269](bug-269-deadlines-and-round-trips.md) lengthens everyone's waits while a committee's batches come and are not ordered. It never noticed that this did not help.

**Fix.** Each committee's need is kept apart (`pacemaker/trip.go`). After a window without an ordered slot it counts only for 0.6 s in every 4.8, in case a distant member has come back.
Rounds decide when, so all validators agree. The two scripts now give 0.1 s and 14.5 rounds a second, where e0575b3 gives 0.1 and 15.4.

**What was weighed.** Resting only while another committee works would have left a single committee's stalled epoch, and so the wait for the next draw, as long as before.

**Tests.** `TestADeadCommitteeIsNotTakenForADistantOne` fails without the fix. `TestADeadCommitteeWorksOnceADistantMemberIsBack` is the other side.

**Tried by another.** A committee that had stopped for 2 s left its need behind, and a dead one was then waited for that long. A dead committee's slots now get no other's need.
`TestADeadCommitteeIsNotWaitedForAsLongAsAnotherOnceNeeded` fails without that.

**Cost.** A dead committee whose quorum returns with a distant member may wait 4.8 s more. Until then it slows an eighth of the rounds.
