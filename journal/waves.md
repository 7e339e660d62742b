# Waves on a timetable, and a commit that overlaps the seal

Date: 2027-01-05. Commit: b146759. Status: current.

*The timetable now [slips](closing-the-loop.md) when the fleet does not keep up.*

## The problem

At c7ff9a5 the p99 at 200,000/s was 650 to 680 ms on quick machines and about 1,000 ms on slow ones. A transfer waited up to 50 ms for its
bundle, up to 250 ms for its round, and then about 350 ms for the seal. Shorter rounds did not help, because work was paid by the round: all
32 committees ran both phases, and 640 validators checked each of the 32 certificates. So the wait was queueing for CPU.

An unsafe trial that skipped most of that work reached 502 and 663 ms on the same machines. It is kept in the history
(651b57d, with [its table](cost-model.md)). The question was how to do as little work, safely.

## The options

The figures for paths that were not built are estimates, from [unit costs](unit-costs.md).

| Option | Gain | Cost | Outcome |
|---|---|---|---|
| Let members vouch for their committee's certificate, so that others need not check it | Most pairings go | The second round trip of the committee stays | Folded into the next |
| **A member's vote on the header is also its committee's commit vote** | The same, and a round trip of about 50 ms | A committee can now spoil a header by not committing | Built |
| **Waves: four committees in each round of 50 ms** | The wait for a round falls from 250 to 50 ms, while each committee works less often (400 ms) | A bundle must be able to go to any committee of its lane | Built |
| Waves of two, in rounds of 34 ms | 8 ms of waiting | More and smaller bundles | Measured: p50 302 and p99 428 ms, against 294 and 410, with machines 6% busier. It is `--round 34ms --wave 2` |
| **Execute ahead of the seal** | 10 to 20 ms in each height | Work that must be taken back | Built (3f7c545) |
| **One copy of a batch for each machine** | Three quarters of the packets through the tunnel | One more hop inside a machine | Built |
| Chain heights, so that one's commit is the next one's prepare | 30 to 60 ms | Twice the headers for each second, or a receipt of three headers | Not built. It is the largest gain that is left |
| Prepare votes from all to all within a committee | 20 ms | 30 times the messages | Not built |
| Pass sums on without checking them | About 2% | One liar can spoil a row | Not built |

## What was chosen

[The protocol](../docs/internals/protocol.md) has the rules. Three choices carry the rest.

**The timetable never slips.** The old rounds stretched when the fleet was slow, and staggering, previews and early ends of epochs all
served that. Now a slow fleet just seals more rounds under one header, at the same price for each header. So one default serves
1 × 4 and 32 × 30. The price is a fixed cost in slots, which [a starved machine](faults.md#what-is-still-bad) cannot pay.

**A bundle is booked for one slot.** Its bucket has a slot in every round, so the writer needs no timer: a refusal or a seal tells it to book
the next. That removed fillers, jams and sending ahead, and it is why a dead committee now costs almost nothing ([faults](faults.md)).

**The endorsement.** A header's prepare certificate counts only with 20 votes from each committee under it. Each of those is cast with the
committee's prepare certificate on disk, so it is PBFT's commit vote in every respect, and a receipt still shows a committee's quorum. The
[models](models.md) found nine gaps in the first draft of this rule before any of it ran. Three of them were forks or double votes.

## What it gave

On 960 validators the p99 fell from 675, 675 and 652 ms to 468, 442 and 452, in alternating runs. That is 68%, and the aim of 55% is missed.
The highest rate within a second rose from about 400,000/s to at least 750,000/s. A height takes 95 to 125 ms, and a transfer pays for one and a half to two of them, so the rest must come from chaining heights.
[Results 45](past-runs.md#results-45-to-47) has every run. On 32 × 4, a height took 147 ms before execution ahead and 138 ms after.

## Wrong guesses

- We expected the length of a round to matter most. Between 34 and 50 ms it makes no difference: two thirds of the wait are now the seal's two
  phases and the wait for the height before.
- The first guess at which rounds would be in the next header was too eager, and taking work back cost 5% of a validator's CPU.
- At 600,000/s voters deposed an honest leader for slowness in the first seconds, which cost a gap of 1.85 s and a p99 of 2.3 s.
  Large blocks are slow for everyone. With an [allowance for a backlog](faults.md), the same run gave 649 ms.
- The seal's aggregators first sat in the leader's column, and so on eight machines. Each handles a message for every member of its row, so they are
  now spread over as many machines as there are rows.
