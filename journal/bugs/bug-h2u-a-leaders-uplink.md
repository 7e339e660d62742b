# H2u: half of a leader's uplink cannot be used (open)

Date: 2027-01-05. Commit: 0305e46. Status: current.

**How it shows.** In the simulator at 4 × 7, with two seeds and two disturbances each. A steady load that takes a third of each leader's uplink flows, and its backlog drains. At half, waits pass 1 s with no
disturbance, and were 12 to 26 s after 40 s more. The documents had this as a limit. It is a bug, since the link could carry the load.
Who found it was not recorded.

**Cause.** As far as [it was traced](../shards.md): a slot's certificates queue behind the next batch on the same link, so slots are fenced, and their bytes are sent again.

**Why it is open.** That entry has the fixes that were tried and failed; shards moved the limit and did not remove it. No other was tried since. The [writer's link](bug-h2-a-backlog-never-drains.md) was another cause, and is mended.

**One leader's link.** The two tests in which only one leader's link slows have four seeds. Since members acknowledge alarms, seed 2 plays another run, in which a bundle waits 1.03 s against 1 s while the load is still
rising, most likely because a leader had no room for it. We let the room grow by a quarter, and not an eighth. That mended seed 2, but over 16 seeds 7 runs of 64 then failed where 6 had, so it was not kept. In one of those runs, with either
rule, the backlog did not drain in 20 s.

**Test.** `TestALoadFlowsOnANarrowerUplink`, whose case of a half is expected to fail. So is the wasteful sender's seed 2 of `TestALeaderWhoseLinkSlowsKeepsItsPlace` and `TestALeaderDoesNotTrustALinkThatItHasSeenSlow`.
