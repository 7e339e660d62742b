# What a failure costs

## The problem

At c7ff9a5 a stuck committee held its transfers for 7 to 10 s, since a bundle's number fixed its committee. A dead leader of the seal cost 3 s,
and each dead successor more.

## What made single faults cheap

[Waves](waves.md) did most of it: a fenced bundle takes another committee's slot 50 ms later, and writers go round a committee that is stalled.
The seal's timeout fell from 1 s to 250 ms, and a [roll call](seal-succession.md) skips dead successors. On 960 validators, a dead committee
then did not show in the p99, and a dead leader of the seal cost a gap of 0.5 to 0.6 s.

## Short timeouts made mass faults far worse

The same run then killed nine in every committee, and the log all but stopped for 30 s. Wiping a quarter of the fleet stopped it for 40 s.
[The cost model](cost-model.md) had the first recover within 1.4 s, and on the real fleet a second attempt recovered too. So it was not a plain bug,
but a state that sustains itself. Lines printed by the seal's leader and aggregators showed how:

1. With 21 members alive, a committee's quorum needs nearly its slowest member, and a header over a backlog needs that of 30 committees.
2. The leader gave up after 160 ms, while votes were still arriving. In one case it had 631 of the 640.
3. Its second try threw away every batch, though only one or two committees were short. Those bundles came back with new ones, at up to nine times the usual rate.
4. That second try *succeeded*, so PBFT's backoff was reset. The next header was larger, and had no more time.

| Change | Nine die in every committee: longest gap, p99 of the next 10 s | A quarter wiped: the same |
|---|---|---|
| None | 8.0 s, 33 s; and once 1.1 s, about 2 s | 12.9 s, 40 s |
| The seal's timeout grows with the bytes that wait (871d045) | 0.76 s, 1.6 s | 12.4 s, 18 s |
| And a second try keeps the good batches (b146759) | 0.79 s, 1.0 s | 12.3 s, 26 s |
| And a validator says when it is catching up (05a8541) | @NINE@ | @WIPE@ |

Each figure is from one run. [Results 45](../results/45-waves/README.md) has them all.

The timeout is sampled only when the leader shows a sign of life. Otherwise the backlog behind a dead leader would itself put off its replacement.

## Three wrong guesses about the wipe

- **That catching up was too greedy.** A faltering log repeats its batches, which made it look busy, and a busy log is chased faster. That was true,
  and is fixed, but these validators were replaying blocks, which has a pace of its own.
- **That it was the disk**, or the deleting of the data. A run that killed, deleted and started at separate times showed that only the start hurt,
  and that the machines were half idle meanwhile.
- **That it was the second try again.** Keeping the good batches changed nothing here.

A restarted validator accepts connections long before it can pass a batch on. Its peers took that for health, and went back to it as their source.
With a quarter of the fleet like that, and two hops to each validator, nearly half of all batches had to be fetched, from peers that lacked them too.
A dead validator was harmless, and a returning one was not. So each now says whether it has caught up.

The other way, which is in the history (see `Distrust` in `peers.Link` before 05a8541), avoids any peer for an epoch once its connection has broken.
It needs no message, but it is wrong both for a brief break and for a restoration that takes longer than an epoch.

## Timeouts across heights

PBFT's backoff ends with its height, and here a height is a tenth of a second. So timeouts now also double for each height after the first that needs a
new leader, and four calm heights undo one. The first version multiplied the two backoffs. In the simulator, a row of lying leaders then held each view for 33 s,
so only the larger counts. Counting second tries as well made a lane with one withholding committee ten times slower, and was dropped.

## What is still bad

- **Silent members.** If nine in every committee freeze instead of dying, no connection breaks, and each bad source or aggregator is found by a timeout. @FROZEN@
- **Too little CPU.** With 32 validators on two cores and a flood, rounds of 50 ms fall off a cliff: seals take longer than the window, and little is logged until the flood
  ends. Rounds of 200 ms logged fifteen times as much. The answers stay right.
