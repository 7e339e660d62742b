# H3: a writer kept sending to a dead committee

Date: 2027-01-05. Commit: 0305e46. Status: current.

**How it showed.** In starved runs of the tests with a dead committee, transfers stayed unanswered for two minutes while three
committees were healthy.
An independent review of tests that failed now and then found it.

**Cause.** `Routes.Aim` gave up after a cycle of reachable slots. One late answer can put the time to send to the stand-in 150 ms before the dead
leader's. Two slots of the dead committee then came before the first of the stand-in that could be reached. Nothing went to the stand-in, so its
time was never learnt again.

**Fix.** It gives up only when it has passed every committee of the lane.

**Test.** `TestADeadCommitteesStandInIsUsedAfterOneLateAnswer`, in `writer/internal/send`. Without the fix the stand-in is missed at 500 of 500 moments.

**Cost.** None.
