# Nine faults in every committee, at the full rate

Date: 2027-01-08. Commit: 9ed71e6. Status: current.

[A tight quorum](a-tight-quorum.md) changes the replay, and answers the last three questions.

## The problem

At c7b185c, recovery cost far more than the fault. Each silent successor, aggregator, source or committee's leader took a timeout of its own, one after another.
A change of the seal's leader needed reports from two thirds of the fleet, just when no more than that were left. Shorter timeouts had sound leaders replaced.

## The choice

Ask one; if it is late, ask more; keep whoever answers first. [The protocol](../docs/internals/protocol.md#the-seal) has the rules, and [results 47](past-runs.md#results-45-to-47) the figures.

- The seal's views outlast heights, and voters lock as in Tendermint, so a new leader needs no reports. The models cover endorsements, and votes that c7b185c left on disk.
- Successors sign calls, a few milliseconds apart, so dead ones cost almost nothing. Nobody probes the fleet.
- Aggregators, sources and bookings race. Spare copies are bounded by their bytes.
- A validator that is far behind keeps out of the present, and replays as fast as the fleet's own pace allows.
- Committees keep PBFT's change of view. Members probe only their leader.

| p99 in the cost model, on rough machines | Before | After |
|---|---|---|
| Nine in every committee freeze | 7.3 s | 0.9 to 1.2 s |
| They lie | No answers | 1.5 to 2.4 s |
| All 32 committees' leaders fail | 11.5 s | 3.3 s |
| Machines run at half speed | 2.5 to 2.9 s | 2.4 to 2.8 s |

The real freeze took 1.8 and 2.1 s, so the model still flatters it twofold.

## What did not help

These were tried in the cost model, but for the last. Their code was not kept.

| Trial | Result |
|---|---|
| Every member of a stalled committee dials the seal's leader | 300 to 470 ms worse |
| Hedges that wait longer as the pace slows | Worse. They void no work, so they now stretch only far beyond that |
| The lower quartile for the pace, and not the median | No gain |
| A standing second aggregator for endorsing rows; a flight of 36; an early sum of commits | No gain |
| The lowest priority for thawed processes, on 240 machines | 1.34 s against 1.29 |

## What went wrong

- On the first set of machines a thaw stopped the log: the p99 was 37 s, and 2 million transfers went unanswered. On the second it cost 9.3 s, and a wipe 7.2.
  Thawed validators all called for complaints and greeted everyone, and spare copies were not bounded by their bytes. The model showed none of it.
- Liars could pass the seal from liar to liar, over honest successors (`succession` 173 and 258). A voter now passes over successors a second time only after a tenure.

20,000 fresh seeds, from 7100000, found no fork and no wrong answer. Two passed the bound on a bundle's wait:

- `seal-liars` 7110498. A successor had been frozen during a seal, took that for the fleet's pace, and would wait 6.5 s for one slot. Time spent frozen no longer counts.
- `cartel` 7100565, [since traced to the writer too](seeds-that-passed-by-luck.md). The seal's leader left out three of a lane's four committees, which is one wrong too few. A liar led the fourth. The simulator's sender draws the committee that it tells of
  an overdue bundle, and in 12 s did not draw that one. The bound assumes that it does. Either the sender must take them in turn, or repeated wrongs must count.

The searching liar broke a limit in 2 of 3,000 plots, from 7200000. The old core is well within both.

- 7202013. After a leader had passed over successors, voters waited a tenure and more for further ones that they already shunned. Those no longer count. Dead ones still do.
- 7200847, **still failing**. One of four validators sends malformed messages for 2 s, and is shunned. Ten seconds later transfers wait 257 ms, and before it 112, which is 104% of the limit. The cause was [found later](seeds-that-passed-by-luck.md).

## The question for 240 machines

The cost model gives the new rules a p99 of 0.9 to 1.4 s after nine in every committee freeze. It once promised 1 s for a freeze that took 6.
960 validators do not fit one machine, and a smaller fleet has other races: fewer rows, fewer sources, and slack in its quorum.
So: what do the rules cost on 240 two-core machines, healthy and after each fault, and is any sound leader replaced?

The first run found that a thaw collapses the log, which the model does not show. The second question: does it still, now that spare copies are bounded by their bytes,
a validator that is far behind keeps out of the present, and it replays from its own machine? And what do the rows cost that the collapse spoilt?

The third: what does the whole table cost beside c7b185c on one set of machines, with a lying leader of the seal and through a checkpoint? Does a replay that yields help a thaw, and would a lower priority?

The fourth: where does the time go after a death, a thaw and a step, message by message, and what do narrower waves change? The model gives a death a third of its real cost.

The fifth: with execution ahead of slow heights, cheaper replay and no handshake for each pair, does the fleet still stay slow after a fault, and does a longer flight end that?

The sixth: the seal's leader was the slowest step where it shared a slow machine with three voters. Does priority for it, and less for a replay, help more than it hurts those voters? And what does the table now cost beside c7b185c?
