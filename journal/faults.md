# What a failure costs

Date: 2027-01-05. Commit: 7752e96. Status: current.

*The timeout that grew with the waiting bytes is gone, and what is called still bad below was mended by [closing the loop](closing-the-loop.md) and [bounding liars](bounding-liars.md), but for liars that answer and do nothing.*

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

| Change | Nine die in every committee: longest gap, p99 of the next 10 s | A quarter wiped: longest gap, worst p99 |
|---|---|---|
| None | 8.0 s, 33 s; and once 1.4 s, 1.5 s | 12.9 s, 40 s |
| The seal's timeout grows with the bytes that wait (871d045) | 0.76 s, 1.6 s | 12.4 s, 18 s |
| And a second try keeps the good batches (b146759) | 0.79 s, 1.0 s | 12.3 s, 26 s |
| And a validator says when it is not yet current (05a8541) | | 11.8 s, 23 s |
| And committees keep their leaders while the seal is in trouble (bc7a687) | | 12.7 s, 15 s; but only 1.5 s, 2.5 s at first |
| And huge pages are asked for at once (98f2542) | | 9.0 s, 11 s |
| And a validator says when it is replaying old blocks (b4ceaa0) | 2.4 s, 2.7 s | **1.6 s, 2.9 s** |

Each figure is from one run, and the last for nine dead, with another seed, shows how much they differ. We did not find why it was worse.
[Results 45](past-runs.md#results-45-to-47) has them all.

The timeout is sampled only when the leader shows a sign of life. Otherwise the backlog behind a dead leader would itself put off its replacement.

## Five wrong guesses about the wipe

- **That catching up was too greedy.** A faltering log repeats its batches, which made it look busy, and a busy log is chased faster. That was true,
  and is fixed, but these validators were replaying blocks, which has a pace of its own.
- **That it was the disk**, or the deleting of the data. A run that killed, deleted and started at separate times showed that only the start hurt,
  and that the machines were half idle meanwhile.
- **That it was the second try again.** Keeping the good batches changed nothing here.
- **That it was the kernel**, which copied 1.2 GB into huge pages at just the moment of the long stall. It did take most of a machine for 3 s, and is gone, but the stall stayed.
- **That a current validator is at the present.** See below.

A restarted validator accepts connections long before it can pass a batch on. Its peers took that for health, and went back to it as their source.
With a quarter of the fleet like that, and two hops to each validator, nearly half of all batches had to be fetched, from peers that lacked them too.
A dead validator was harmless, and a returning one was not. So each now says whether it has caught up.

That alone only moved the stall to 15 s after the wipe. A validator is *current* once its replay reaches the block with its nonce, and that block had been
sealed 9 s earlier. The clue was a warning from wiped validators that a header was 9 s old, which only one that votes would give. It now says that it has
caught up only when no more old blocks wait. The cost model missed all of this, since its restarts are nearly free.

The other way, which is in the history (see `Distrust` in `peers.Link` before 05a8541), avoids any peer for an epoch once its connection has broken.
It needs no message, but it is wrong both for a brief break and for a restoration that takes longer than an epoch.

## Silent members

If nine in every committee freeze instead of dying, no connection breaks, and each bad source or aggregator was found by a timeout of its own. The fleet did not
recover in 20 s. Heartbeats to all 61 neighbours would cost more messages than the protocol does, so a validator asks its neighbours whether they are there only
when it has had to fetch a batch. The freeze then cost a gap of 0.8 s and a p99 of 3.3 s. Their thaw, 20 s later, was worse: a gap of 5.7 s.
Our guess is that they answer the waiting questions before they know that they are behind.

## A loser: backoff across heights

PBFT's backoff ends with its height, and here a height is a tenth of a second. So we doubled timeouts for each height after the first that needed a new leader
(05a8541 has it). Multiplied by PBFT's own, it let each in a row of lying leaders hold its view for 33 s. Taking only the larger still failed a seed. Counting second
tries as well made a lane with one withholding committee over twice as slow as its test allows. No scenario got worse without it, so it is gone.

## What is still bad

- **Liars that answer, and do nothing.** They pass for healthy sources, and only timeouts find them.
- **Many lying leaders of the seal in a row, with epochs of a second.** Each epoch goes back to its own place in the order, so a height can outlast an epoch again and again.
  Earlier sweeps failed about one seed in a thousand by this, and nothing has been done about it, though the last sweep of 4,000 happened to meet none.
- **Too little CPU. This is worse than before waves.** With 28 validators on one core, the [independent check](independent-check.md) logged 229 transfers during its flood,
  where the old protocol logged 415,618, and its rule `overload` fails. Each slot with any work costs every validator something, and the timetable offers
  40 a second however slow the fleet is. Rounds of 200 ms pass. The answers stay right, and the log recovers when the CPU is back. The next thing to try is for
  leaders that lag to take bookings for only some of their slots.
