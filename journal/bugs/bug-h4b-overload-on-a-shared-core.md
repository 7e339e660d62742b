# H4b: an overload drained late on a core that others use too

Date: 2027-01-06. Commit: 1704130. Status: current.

**How it showed.** CI found it, at 3559932. The fault `overload` puts 28 validators on one core, and left one of the flood's requests unanswered after two minutes. Three heights had taken 50 s, with up to 16 views each.
Nothing was lost. With 55% of that core taken away it fails at will.

**Cause.** There were two, and each fed itself.

1. The seal's deadline allows for how long seals have lately taken. But only a seal in a height's first view was measured, and the measure was forgotten with the time. So each change of view shortened the next
   deadline, which caused another. A trace showed the measure fall from 2.6 s to 21 ms while every seal took over a second.
2. A writer dropped all of its sources when no block had come for 2 s, and asked three others. If each needed longer for a large update, none was ever taken, and all went on encoding updates that nobody wanted.
   In the profile of one stall, those had 70% of the validators' time.

**Fix.**

1. A seal is measured from the draft of the view in which it was made, also in a later view if it took twice the usual timeout. While a validator is over a grace late for its own timers, the measure fades only at a seal. A liar gains nothing that it could not have in a first view, and its tenure is the same.
2. When sources time out and two of them have said that they have the next block, the next ones get twice the time, up to 8 s. Each quick block halves it. One honest source that is quick prevents any timeout.

| With 55% of the validators' core taken away, on a busy machine | Unanswered after 120 s | Entries logged by then, about |
|---|---|---|
| 1704130, three runs | 79, 43 and 13 | 780,000, not known, and 910,000 |
| The first form of the fix, one run | 0 | 1,120,000 |
| The fix, two runs | 52 and 24 | 1,030,000 and 990,000 |

The storms of views are gone, but **the fault still fails on so little of a core.** There the fleet logs under 7,000 transfers a second, and the flood and the load that follows it come to over a million.
That is the time to drain, which the promise allows for and the fault's two minutes do not. With the core to itself, the fault drained in 37 s. The size of that backlog was a bug of its own, since mended: [H4d](bug-h4d-a-backlog-of-minutes.md).

**What was tried and failed.** The first guess was that `maxLag` believed too little of a validator's lateness. The trace refuted it: no leader was given up for want of tenure. The first form of the fix counted every later view and never forgot between seals. Three rows of `TestFaultTable` then missed their limits, since a dead leader was given longer.
For one release, CI excused a late drain
beside other stages. That was less strict, and is undone.

**Tests.** `TestAFleetLearnsItsPaceFromSealsInLaterViews`: with votes that take one and a half timeouts, and without the fix, all 8 heights of a minute need a change of view, and with it none of 29. `TestSourcesThatAreAllSlowAreGivenTheTimeThatTheyNeed`:
without the fix the writer never gets a block. The fault `overload` is as it was.

**Cost.** After a very slow seal, or among crowded validators, dead leaders get the longer deadline, within their tenures. After a slow spell, three sources that are all faulty can hold a writer up for longer than 2 s. No format changes.

**Tried by another.** At c677258 the fault `overload` answered all of its flood within 37 s, in one run with no other work on the validators' core. At f4e5ed4, with 4 x 7, killed leaders, pauses, a lost quorum and liars broke no rule.
The pacemaker was not tried with part of that core taken away. **But the second cause remains on a narrow link.** A gateway that had 2 Mbit/s from four validators was paid 16,000 times at once, about 1.6 MB from each source. It then answered
no transfer for 60 s, for over 70 s and, in a third run, for over 200 s, in which it received 50 MB. At 1704130 it was no better, and at 8 Mbit/s both took up to 20 or 30 s. The same payments in 32 requests held up nothing. Nothing was lost, and it
recovered within 6 s on a wide link. By the code, a source whose first answer waits behind older updates is dropped as silent, whatever the patience. And after 10 s without a block, `CutOff` has the sources send it again and restarts the clock.
