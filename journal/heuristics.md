# Which heuristics earn their place

Date: 2027-01-05. Commit: 132ab8e. Status: current.

*The figures are from before [the loop was closed](closing-the-loop.md). That removed six of these: the timeout for a backlog, the doubling grace, the shorter grace for an empty batch, `caution`, `Unsettled` and the strike for a late certificate. It and [the work on liars](bounding-liars.md) added a dozen, so the aim of 25 is far off, and most of the new ones have a direct test but no trial over three seeds.*

**Problem.** A review of c7ff9a5 estimated 200 tuning values in the protocol, most of them resting on a single run or on none. The rule since then is that
a heuristic needs a simulated scenario that gets measurably worse without it.

**The count has not fallen.** Outside its tests, `internal/protocol/validator` has 39 named constants and 115 bare numbers above 1, a few of which are
only arithmetic. By the same count, the validator of c7ff9a5 had 39 and 105. They come to the 52 heuristics below, of which 45 were
measured, and to the bounds on memory and on what a peer may cost, which are limits and not guesses.

## Method

Each was switched off in turn at f056608, by a `Timing` value or by a one-line edit given to `go test -overlay`. The trials are in
`internal/lab/sim/heuristics_test.go`: 16 × 7 under [the cost model](cost-model.md), at 100,000/s for 6 or 10 s, with the fault after 1 s.

    go test -tags long ./internal/lab/sim -v -run OneStress -stress "frozen seal leader" -table.seed 2

Figures are the p99 of the whole trial in ms, with the heuristic → without it, for seeds 1 and 2. A healthy trial moves by a few ms for any small change.
A trial with many faults can move by half or more, so one seed there proves little.

## Worse without it, in both seeds

CI repeats those marked \* (`TestEachTimeoutEarnsItsPlace`).

| Heuristic | Switched off by | Trial | Seed 1 | Seed 2 |
|---|---|---|---|---|
| A grace before a fence\* | `Grace` of 10 ms | healthy | 323 → 8,715 | 283 → 11,192 |
| Fences\* | `Grace` of 2 s | frozen committee leader | 372 → 2,119 | 386 → 2,165 |
| Complaints of a late seal\* | `Seal` of 3 s | frozen seal leader | 668 → 3,617 | 762 → 3,585 |
| Fetching a batch early\* | `Fetch` of 2 s | withholding liars | 1,826 → no answer | 2,559 → 15,584 |
| Resuming from the disk\* | `Resume` of 20 s | blackout | 3,727 → 21,780 | 3,710 → 21,695 |
| The roll call | `rollCall.absent` is false | 16 frozen seal leaders | 1,680 → 6,069 | 3,736 → 11,144 |
| The second try | `retryIfWithheld` returns | dead quarter | 952 → 2,833 | 2,006 → 2,894 |
| No second try before votes have had time | `AwaitStragglers` is true | slow liars | 1,515 → 2,930 | 1,339 → 3,750 |
| Replacing a source of batches | `ReviewSources` returns | dead third | 1,154 → 1,893 | 2,147 → 3,297 |
| Passing a slot that is past its grace | `fill` ignores the time | backlog | 4,284 → 4,871 | 5,426 → 16,294 |
| Not taking batches from a peer that has just restarted | No distrust after a broken link (since [replaced](faults.md)) | wiped, its last 2 s | 647 → 1,249 | 446 → 1,313 |
| A row's sum leaves at its share of a quorum | That case of `scheduleSum` removed | healthy | 323 → 344 | 283 → 304 |
| Proposing sooner by the seal's hint | `ProposeAt` is `Due` | far | 524 → 540 | 432 → 444 |

The last is worth only 3% with regions up to 80 ms apart. At 160 ms it did harm in seed 1: 4,215 with it, and 940 without.

Two more show on narrow uplinks, which only the other simulator has. `TestABacklogDrainsUnderLoad` drains in 2.7 and 11.5 s, and fails without either.

| Heuristic | Without it |
|---|---|
| A leader's room, which halves after a fence | The backlog has not drained after 20 s |
| Erasure fragments | Even the steady load waits over a second |

These bound a count, and leave the p99 as it was.

| Heuristic | Trial | Fences, seed 1 | Seed 2 |
|---|---|---|---|
| Strikes against a committee's leader | frozen committee leader | 2 → 25 | 2 → 24 |
| Complaining at once when the leader's connection breaks | dead third | 2 → 17, but the p99 *fell*, 1,154 → 767 | 11 → 13, and 2,147 → 479 |

## Worse without it, in one seed only

| Heuristic | Trial | Seed 1 | Seed 2 |
|---|---|---|---|
| Skipping a silent successor\* (`Skip` of 1 s; CI uses 5 s) | 16 frozen seal leaders | 1,680 → 2,761 | 3,736 → 2,820 |
| Patience with aggregators\* (`Aggregator` of 5 ms) | healthy | 323 → 620 | 283 → 280, for 73% more CPU on the busiest machine |
| Chasing missing votes | frozen operators | 2,208 → 11,088 | 2,794 → 2,193 |
| Timeouts that grow with the spread of batches | very far | 4,215 → 4,509; at an earlier commit, 1,943 → 4,619 | 1,183 → 1,206 |
| The long grace for a batch that has come | very far | 4,215 → 8,557 | 1,183 → 875 |
| Timeouts that stretch with a validator's own lag | starved | 19,474 → no answer | 602 → 605 |
| The seal's timeout grows with the backlog | starved | 19,474 → no answer | 602 → 602 |
| The grace doubles while most are fenced | starved | 19,474 → no answer | 602 → 602 |
| Aggregators on machines of their own | starved | 19,474 → 2,960 | 602 → 1,000 |
| Peers of the same region are preferred | healthy | 323 → 387 | 283 → 279 |
| A second try keeps the good batches | dead quarter | 952 → 1,002 | 2,006 → 991 |

Seed 1 of "starved" collapses even with everything on, so its column says little. The backlog's timeout and the good batches have better evidence, [from the real fleet](faults.md).

## No scenario found

None of these was removed. The model leaves out handshakes and most of what a step's order could matter for, so it cannot acquit or convict those marked †.

| Heuristic | Tried in | A test of the validator fails without it |
|---|---|---|
| Sending to far regions first † | healthy: 5 ms | No |
| Sending a draft to the endorsing rows first † | healthy: 0 to 4 ms | No |
| The seal's leader announces before it commits † | healthy: 0 to 3 ms | No |
| Messages leave before heavy work † | healthy: 3 to 4 ms; starved | No |
| A second member shows each certificate to the seal's leader † | frozen seal leader | No |
| A shorter grace for a stalled committee that has sent nothing | frozen committee: 4 to 6 ms of the median | No |
| A shorter grace for its empty batch | frozen committee: no change | No |
| Chasing sooner once a third has voted | frozen operators | No |
| Replacing an aggregator that is silent for two drafts | frozen operators | No |
| Complaining past the aggregator after a long wait | 16 frozen seal leaders, one seed of an earlier commit: no change | No |
| Leaving out committees that keep withholding (`caution`) | dead quarter: no change. It is aimed at a lane that withholds, which was not tried | No |
| Pausing between replayed blocks | wiped: no change, or better without. The model's blocks are cheap to replay | No |
| Replacing an aggregator that is often late | starved: no change | Yes |
| Looking for missed blocks before complaining | frozen seal leader | Yes |
| A new leader of the seal fences no slot that it could not have heard of | frozen seal leader | Yes |
| A header without batches after several failed views | 16 frozen seal leaders, one seed of an earlier commit: no change | Yes |
| A slow leader's debt | slow liars: no change in 10 s | Yes |

**Not measured:** the limit of four wrongs, which three tests of the validator need; executing ahead of the seal, which the model assumes; the ageing of overdue bundles; the
cadence of a rejoining validator's requests; warming connections before an epoch; and the two that came after f056608: a validator's word that it has caught up, and asking neighbours whether they are there.
