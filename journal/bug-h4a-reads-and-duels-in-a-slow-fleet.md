# H4a: a slow fleet spent its time on repeated questions and void bundles

Date: 2027-01-05. Commit: f94e435. Status: current.

**How it showed.** The fault `overload` of `test/check` left 17 of the flood's requests unanswered after two minutes, in a run of CI that was a third slower than usual. It had failed once
before, with 22, and that was wrongly put down to a shared core. With the same seed it failed again at will, when the validators' core also served a busy disk or half of it was taken away.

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

That was not all. With a third of every core taken away, and the rest of CI beside it, the last answer came after 119 s. On a still slower core, receipts again took more time than the protocol, and heights with
hardly any entries took 4 to 12 s. Questions keep coming however slow the log is, and a validator must not depend on its clients' restraint. So there is a third fix, in `node/respite.go`:

3. When the sealed flight has shrunk, and a large read for a processor has taken a validator longer than it would on a processor of its own, it rests from such reads for up to eighteen times the excess. Streams of updates,
   validators and auditors do not wait.

On that core reads then had 8% of the validators' time, where they had had 22%. The fault still failed there, with 50 and 52 unanswered against 58 and 60, since an empty height took 1.3 s. That core had 45% of its time left, on a machine
that was otherwise busy. Nothing here makes 28 validators fit on so little.

**Test.** `TestReceiptsGiveWayOnlyWhileTheFleetIsSlow`, `TestASlowFleetIsNotAskedTheSameThingTwice` and `TestABusyRivalKeepsItsTurnForAWhileInASlowFleet`. The fault `overload` is unchanged.

**Cost.** In a slow fleet, a silent validator delays a read for longer, and the second of two duelling gateways may wait eight more seals. If the machines are starved too, a validator may leave receipts and balances waiting for 30 s.

**Tried by another.** Both tests fail without their fixes. A turn ends ten seals after its swap whatever is logged, and a dead holder logs nothing, so a failover is bounded. Two busy writers and one with little work
duelled for 600 seals in the writer's test world, slowed tenfold, and none was starved. But there the second fix never came into play: each seal closed one round, so a new holder's first bundles came three seals
after its swap, and the rival had sent its own after two. With a first turn of three seals it did. Then the busy writers had two thirds more answers, and the longest wait was 72 seals where it had been 97. That change was then tried on real processes, and is now part of the fix.
