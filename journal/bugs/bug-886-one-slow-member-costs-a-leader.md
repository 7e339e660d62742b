# 886: where no vote is spare, one slow member holds up every header and costs a sound leader (open)

Date: 2027-01-10. Commit: 5151f1b8. Status: current.

**How it showed.** A model that tested 960 validators froze or killed nine of every thirty. On slow hosts, waits reached 8 s while the median machine was half idle.
One slow member of a committee of exactly twenty held a header for 962 ms. Seven of twelve new leaders came because a sound one was "long slower than the leaders before it". [The trace](../where-the-time-goes.md#what-stands-in-the-way) has the figures.

**Cause.** A header needs a quorum of every committee under it, so it waits for the slowest member of one that has no vote to spare. Writers go round such a committee only if most of its lane is better off.
Voters cannot see whom the leader waits for, and charge the time to it (`seal/conduct.go`). The next leader must wait for the same member.

**Status: open.** Let a committee commit its slot by itself, so that a header needs only the fleet's quorum. That changes receipts, and [its gain is only estimated](../nine-down-on-slow-hosts.md#a-committees-own-commit-was-not-built).
Excusing the leader would excuse a liar too, whose friends need only stay away.

**Test.** `TestOneSlowMemberCostsNoLeaderWhereNoVoteIsSpare` is expected to fail. Three of every ten are dead, and one member's votes take 500 ms. A leader is replaced, and a round waits 1.44 s, against the target of 1 s.
With either fault alone, none is replaced, and rounds wait 0.14 s. Votes that took 300 or 400 ms cost a leader too. With 700 ms, or in committees of seven, a second try benched that committee instead.
