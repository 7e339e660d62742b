# Three million a second on four validators

Date: 2027-01-08. Commit: f400370. Status: current.

**Problem.** With wide batches and quotas, four validators still carried under two million transfers a second, while no loop was more than two thirds busy.
The busiest processor got a third of its rate. The aim was four million, with a p99 under a second.

## Result

`scripts/rate.sh RATE 20s` ran on 32-core AMD EPYC machines without AVX-512, with the usual bursts. All runs of the new code were audited, and no answer was wrong.

| Offered | | Committed a second, millions | p50, ms | p99, ms |
|---|---|---|---|---|
| 3 million | 7612a64 | 1.51, 1.76, 1.82 | 6,066, 1,188, 1,363 | Unanswered |
| | 09d70f7, alternating with that | 2.99, 2.99, 2.99 | 293, 204, 192 | 1,054, 707, 868 |
| | The same on another machine | 2.98 | 259 | 921 |
| 4 million | The same | 3.05 | 641 | 6,386 |
| | With `--busiest 0.2` | 2.10, 1.97, 2.52 | 7,610, 9,101, 4,956 | Unanswered |

**Four million is missed.** The busiest client reaches about 1.6 million a second, with its loop four fifths busy, and needs 1.7 with bursts of 3.1.
The last row has no such client, and shows that **overload lowers the rate.** "Unanswered" is after 6 s more.
Six more such runs, with batches of 6 to 16 MiB, gave 1.6 to 2.5 million. Each had at least one slot fenced, and validators' loops were only a quarter to a half busy.
So the likely cause is the room and the flight that shrink for a slow fleet. That was not confirmed.

## What each change gained

These are single runs of 10 s, unaudited. Only the two figures of a pair are from one machine. The first run on a fresh machine is always the worst, since first touches of memory are slow.

| Change | Gain |
|---|---|
| With wide batches, a leader starts with all its room, and sends no fragments among four | 1.17, 1.54, 1.54 → 1.94, 2.20, 1.92 million a second, of 4 offered |
| Other cores hash a large batch's leaves while the loop executes | 2.13 → 2.44 million. The loop takes about 170 ns a transfer in place of 280, and execution a seventh more CPU |
| A client looks up and reads its keys on several cores | 2.25 → 2.47 million, but 2.51 → 2.40 with rounds of 25 ms. Its loop's share fell from 61% to 51%, and from 62% to 53% |
| A processor may save the credit that its logged bundles earn | 2.47 → 2.77 million, on two machines. The quota's burst had bounded it to 450,000 unsealed transfers |
| A client's turns are short, and more of its bundles may wait for a validator's loop | Nothing, while that quota still bound |
| Backlogs are kept in chunks, and never copied | Not timed apart. With longer runs too, the p99 at 3 million fell from 1.9 s to 0.9 |
| A client overlaps its cache misses, and stores a block's keys while it gives the answers; large proposals' signatures are checked beside the loop | Not timed apart |
| Bundles of 48 KiB (`UsualPayload`) | 2.77 → 2.81 million. Not kept |
| Four times `MaxPending` | It made the load host late by seconds. Not kept |

A network with the usual batches keeps every bound that it had. With wide ones, a sender of junk gets the same quota as before, but 4 MiB of it may wait for the loop.

## Wrong guesses

- That parallel execution would not be needed. The rules are still serial, but half of execution was hashing.
- That the quota on sending never binds a processor whose bundles are logged. Credit beyond the burst was thrown away.
