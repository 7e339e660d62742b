# 886: where no vote is spare, one slow member holds up every header and costs a sound leader

Date: 2027-01-10. Commit: 5151f1b8. Status: current.

**How it showed.** A model that tested 960 validators froze or killed nine of every thirty. On slow hosts, waits reached 8 s while the median machine was half idle.
One slow member of a committee of exactly twenty held a header for 962 ms. Seven of twelve new leaders came because a sound one was "long slower than the leaders before it". [The trace](../where-the-time-goes.md#what-stands-in-the-way) has the figures.

**Cause.** A header needs a quorum of every committee under it, so it waits for the slowest member of one that has no vote to spare. Writers go round such a committee only if most of its lane is better off.
Voters cannot see whom the leader waits for, and charge the time to it (`seal/conduct.go`). The next leader must wait for the same member.

**Fix.** The leader sets aside a committee that has held up its headers: it fences that one's slots at once, and writers take the bundles to the rest of the lane (`seal/laggards.go`).
Voters allow a height four times what their own committee's vote takes, in which the leader has no part. [The journal](../a-slow-seal-slows-no-other.md) has the options and the figures.

**Cost, and what is left.** The first slow vote still holds up one header, for as long as voters allow. The bundles in that committee's next slots are sent again.
A leader spends only two strikes so, which is two committees of a full fleet. A member that the fleet's own quorum needs is waited for in any case.

**Tests.** In `TestOneSlowMemberCostsNoLeaderWhereNoVoteIsSpare`, a leader was replaced and a round waited 1.44 s. Now none is, and it waits under a second.
`TestACommitteeThatWasSetAsideOrdersAgainOnceItIsPrompt` and `TestALeaderIsNotBlamedWhenEveryVoteBecomesSlow` draw the delays, and fail without the fix. `TestALeaderThatAloneIsSlowIsReplaced` is their control.
