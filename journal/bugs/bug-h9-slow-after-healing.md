# H9: timeouts stayed long after healing

Date: 2027-01-05. Commit: 0305e46. Status: current.

**How it showed.** `everything 6270` passed the bound on waits, and so did `network 1130` at bd0488f. A partition of four validators, with one death as it healed, cost
13 to 20 s against a bound of 8 s.
We found seed 1130 in the simulator, and independent reviews of the code and of stalls after healing found the rest.

**Cause.** Timeouts doubled with each view that was entered, and a lost draft was sent again only when it was too old to vote for. And after a partition, a member in
a higher view ignored the call of a lower view's leader, who then waited out its turn.

**Fix.** The doubling went when [each leader got one tenure](../bounding-liars.md). A call for an older view is now answered with the present one, in committees too. The first
form of that made two validators in a second try answer each other for ever, so a member answers only if it can prove a later view than the call's.

**Tests.** `TestACallForAnOlderViewIsAnsweredWithThePresentOne` fails without the answer, and `TestValidatorsInOneViewDoNotAnswerEachOtherForEver` guards it.
`TestTransfersCommitSoonAfterAPartitionLeavesTwoViews` is the first case, which either fix mends. Both seeds pass, but they play other runs now, so the cause
of `network 1130` is still not known.

**Cost.** One more message after a stale call.

**Tried by another.** Each of the first two tests fails without its rule. A call is answered before it is verified, but only to its sender, who could always ask with `Behind`.
Every answer proves a later view than the call's, so no chain of answers is endless. Nothing broke.
