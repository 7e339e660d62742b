# What a writer waits for, under faults and overload

Date: 2027-01-10. Commit: ecb49e2. Status: current.

`tidewater-sim cost --explain` now splits the slowest transfers' waits, and counts the bytes that writers send. The figures here are from the simulator unless they say otherwise, and each is one run.

## A slot that fails

At 32 × 10 on rough machines, three in every committee froze, with the seal's leader. For all transfers together, resends were 10 ms of a mean wait of 650. But the slowest hundredth spent 660 to 740 ms between their first copy and the one that was sealed.
Their leader had booked them and then frozen, and only a seal could show that, when the seal had stalled too. A leader that is frozen already costs about 90 ms, since it does not answer.

A leader now tells its bookers when the slot has its certificate (`Ordered`). A writer books again if a later slot is reported and its own is overdue. Under a load that makes all slots late, none overtakes another.

| Two seeds | Before | After |
|---|---|---|
| The slowest hundredth's wait for a resend | 661, 739 ms | 206, 94 ms |
| The worst processor's p99, over 5 s | 1.73, 1.88 s | 1.61, 1.44 s |
| Everyone's p99 | 1.34, 1.29 s | 1.38, 1.35 s |
| Bytes sent for each sealed | 1.06, 1.09 | 1.08, 1.08 |

So the worst processor gains, and the p99 does not: that is the seal's, at 1.1 s from a slot to its seal. Healthy, at 700,000 a second, writers send 1.02 bytes for each. By count, the message adds about 2% to the fleet's.

- *Taking the leader's silence at its next slot as the sign* needs no message. But a quiet writer may not meet that leader again for seconds, and it shows nothing of a committee that lacks its quorum.
- *Asking the leader once the slot is overdue* costs nothing while all is well, and would come about 300 ms later.

Writers also greet the next epoch's leaders, and go round those that do not answer. With a change of epoch 3 s after the freeze, both rules together took one seed's missed slots from 54 to 12, and its worst processor from 1.92 to 1.67 s.
In a second, a second try left out 630 bundles either way, and that processor had 3.4 s before and 3.9 s after. In a third only the new run had a second try, and 3.1 s against 2.1. So those runs show no gain for the greeting alone.

If every committee's leader freezes at once, waits are 2.1 s: writers learn of a new leader only from a seal, and its next slot is a cycle later. That was left.

## Five times too much load

We found three causes of needless copies.

1. **Bundles queued where no validator saw them.** With four validators on one machine, answers to bookings took up to 1.2 s, while the validators saw an empty backlog and offered each of twenty writers 1.5 MiB. A writer narrowed its room only if a bundle was also late, and slots beyond the gate never are. A slow answer behind 12 KiB is now enough.
2. **One lucky processor raised everyone's credit.** Each could double up to the busiest's part, and of fifty that all want more, one has always just had a large block. The limit is now the mean part, weighted by bytes. With the usual uneven load, the busiest keeps its own.
3. **A shrunken pipeline refuses what credit allows.** Its slots have 256 KiB, so writers tried one after another, and sent each byte 2.1 to 2.5 times. The rows for 8 × 4 therefore have a constant pipeline, by a patch to `choose` in `epoch/flight.go`.

| Sealed a second; a quiet processor's longest wait; bytes for each sealed | 1 × 4, offered 1,100,000, two seeds | 8 × 4, offered 2,000,000 |
|---|---|---|
| Before | 182,000; 1.4 and 0.5 s; 1.33 and 1.40 | 332,000; 2.0 s; 1.56 |
| The narrower room alone | 207,000 and 197,000; 0.4 and 0.7 s; 1.13 and 1.19 | 338,000; 2.0 s; 1.45 |
| The weighted mean, with a spare share of only a quarter | 189,000 and 197,000; 1.1 and 0.5 s; 1.27 and 1.35 | 311,000; 1.4 s; 1.27 |
| **The room and the mean** | 207,000 and 196,000; 0.4 and 0.7 s; 1.11 and 1.18 | 327,000; 1.36 s; 1.24. Another seed: 284,000; 1.42 s; 1.29 |

Quiet processors make only three to ten transfers in such a run. **The target of 1.15 bytes is still missed in overload.** These runs include the first seconds, in which everyone has the credit of an idle log.
The smaller spare share gained 60 ms and slowed a single busy writer, so it was not kept. Nor was spending a scarce credit more evenly, which gained 100 ms at most.

Four real validators and their clients on two cores, offered 1,000,000 a second, carried 267,000 and 316,000 before, and 263,000 and 315,000 after. So the rules made no difference there.

## Half of a leader's uplink (122)

With the real writer, a trace showed every second round empty for 10 s after a cut, and the other batches twice their size. The writer had taken the bundles that its own link lost for the leaders' fault, and avoided half of them.
It now avoids only a leader that has answered. With one writer's updates kept off its sources' links, six seeds flowed again 6 to 15 s after the cut, where three had needed 15 s and now one does.

So credit had already ended the growth for real writers, and this is a small gain. If two validators must also send the whole load as updates, they are over 90% full, and the backlog stayed at 3 to 8 s before this change. That was not run again.
The older test's senders heed neither bookings nor credit, and its case of a half is still expected to fail.

## A seed that these changes turned up

With seed 3974 of `everything`, a writer never loaded its mirror. Checkpoints lasted about a second, and one of four validators was silent. Each load lost its checkpoint while it waited for that one, and then went on asking for 21 s, although the other three had said that it was gone.
A load now begins again at a newer checkpoint once a quorum have said so.

## Not reached

No change at the sender ends 121, or what is left of 292: with one lane, every bundle must pass that leader, and members cannot see bookings. The writer already does what 123 allows. 140 is the sum of the mesh's bounds on what liars may send, which credit does not limit.

**Tests.** `internal/protocol/writer/reports_test.go`, `TestLeadersThatLieOfTheirCertificatesCostFewCopies`, `TestALeaderThatNeverGotABundleIsNotAvoided`, `TestFiveTimesTooMuchLoadIsNotSentAgainAndAgain`,
and `TestARealWritersLoadFlowsOnHalfOfALeadersUplink`, which the old code passes too.
