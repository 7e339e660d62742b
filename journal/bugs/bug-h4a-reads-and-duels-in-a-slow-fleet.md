# H4a: a slow fleet spent its time on repeated questions and void bundles

Date: 2027-01-05. Commit: f94e435. Status: current.

**How it showed.** The fault `overload` of `test/check` left 17 of the flood's requests unanswered after two minutes, in a run of CI that was a third slower than usual. It had failed once
before, with 22, and that was wrongly put down to a shared core. With the same seed it failed again at will, when the validators' core also served a busy disk or half of it was taken away.
CI found it.

**Cause.** There were two, and neither was the flood itself: two of the three processors had all their answers 12 s after it.

1. A writer asked another validator for a receipt every 200 ms, and for old updates every 600 ms, until one answered. Each of them read and hashed whole blocks, also after the answer had come.
   So the slower the fleet, the more it was asked. In a profile, these reads had 39% of the core and the protocol 14%, and a height took 4 s.
2. The third processor writes through two gateways at once. Each took the generation two seals after the other. A swap voids the bundles that are on their way, and in a slow fleet
   those fill the next two blocks. So about half of the heights logged nothing of its backlog.

**Fix.** The sealed schedule says how much slower than the timetable the fleet is (`Slowness`, at most ten by default).

1. A writer waits that much longer before it asks a second validator the same thing. The reads then had 7% of the core.
2. While the fleet is slow, a writer keeps its turn for three seals, and for up to ten if it is logging a backlog.

A liar can make the fleet seem slow only by leading the seal slowly, which voters allow only so far. It gains that a read from a silent validator is repeated after 2 s, not 0.2 s.

| With half of the validators' core taken away; one run each | Unanswered after 120 s |
|---|---|
| f94e435 | 61 |
| With the first fix | 8 |
| With both, but two seals in place of three | 0; the last answer came after 63 s |
| With both; two runs | 0; after 46 and 52 s |

With a third of every core taken away, and the rest of CI beside it, the last answer came after 119 s. On a core with only 45% of its time left, on a busy machine, the fault still fails: an empty height takes its 28 validators 1.3 s.

**A third fix, which was undone.** In a slow fleet, a validator rested from processors' large reads in proportion to how long they had taken. On that slowest core reads then had 8% of its time, and not 22%, but 50 and 52 requests
stayed unanswered, against 58 and 60. And an independent tester found that it starved readers. A restarted gateway rebuilds its balances from old blocks, which now came more slowly than the log grew. It gave no balance for two
minutes, until another processor's load ended. Without the rest that took 15 and 21 s.

**Test.** `TestASlowFleetIsNotAskedTheSameThingTwice` and `TestABusyRivalKeepsItsTurnForAWhileInASlowFleet`. The fault `overload` is unchanged.

**Cost.** In a slow fleet, a silent validator delays a read for longer, and the second of two duelling gateways may wait eight more seals.

**Tried by another.** Both tests fail without their fixes. A turn ends ten seals after its swap whatever is logged, and a dead holder logs nothing, so a failover is bounded. Two busy writers and one with little work
duelled for 600 seals in the writer's test world, slowed tenfold, and none was starved. But there the second fix never came into play: each seal closed one round, so a new holder's first bundles came three seals
after its swap, and the rival had sent its own after two. With a first turn of three seals it did. Then the busy writers had two thirds more answers, and the longest wait was 72 seals where it had been 97. That change was then tried on real processes, and is now part of the fix.
