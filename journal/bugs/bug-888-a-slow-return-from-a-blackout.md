# 888: 960 validators were slow to return from a blackout (open)

Date: 2027-01-10. Commit: 5151f1b8. Status: current.

**How it showed.** A model that tested 960 validators killed them all for 5 s, on a log of 53 million transfers with no checkpoint yet. The first receipts came 32 s after the restart, against a target of 12.
Waits reached 52 s, where 46 s are promised at the very worst, and the backlog had not gone after 50 s. That was [one run](../runs-before-protocol-7s-release.md#a-blackout), just after an overload in which about seventy validators had fallen behind.

**Cause.** It repeats on 240 validators, once they have 150 million accounts and 42 million transfers since their last checkpoint. [The trace](../the-limits-on-a-cluster.md#a-blackout) has three parts:

1. Loading takes 19.5 s at the median, since four validators share two cores and each needs about 9 s of one.
2. Each then waited 2 s more before it resumed. Whoever came up in that time missed the first seal.
3. So the log began with a bare quorum, and most committees had none until the others had rejoined, 8 s later.

**Fix, of the second.** The time for which a validator has loaded counts as time for which its log has stood still, if witnesses confirm the height on its disk.
That first let a validator with the waiver [outrun a client's seal](bug-1363-a-slow-load-outran-a-seal.md), so it now applies only where processors have really consented.

**Status: open.** First receipts came after 23 s, in place of 25, and the worst wait fell from 52 to 36 s. Those are single runs on different machines, with the waiver and before 1363's fix. The target is 12 s, which is less than the loading alone.

**The loading** [was then profiled at that size](../the-limit-of-a-start.md). Two changes took about 5% from it, on one machine. On the cluster's machines, the first touch of the balances and the bare additions alone use up the target.

**Tests.** `TestAfterABlackoutNobodyWaitsAgainForTheTimeThatItLoaded` shows the second part. The first is a speed, which `scripts/faults.sh blackout` measures. `TestAStartAddsUpAtMostAnEpochOfTheLog` counts the log that a start must add up, and is expected to fail.

**Cost.** None was measured. The first form's cost was bug 1363.
