# The table of faults, simulated

Date: 2027-01-05. Commit: 132ab8e. Status: current.

**Problem.** Each kind of failure has a target at 200,000/s, and a run on 960 validators is too dear to repeat after every change. So each is also a
trial under [the cost model](cost-model.md), with a bound, in CI.

    go test -tags long ./internal/lab/sim -run FaultTable -v

**The shape** is 32 × 10, on the quick machines, with production's timing and regions. A simulated second costs 5 to 9 s of CPU, against 17 to 30 at 32 × 30.
8 × 30 costs about the same and has real committees, but only two waves, and so one stand-in for each bucket where production has seven. "Nine of thirty" is thus three of
ten, and "nine operators of sixty" three of twenty. Restarts are far too cheap in the model, and its clients are never cut off with their region.

These are of seed 1 at 98f2542. Times are in ms, and a healthy p99 is 320. **Misses** are bold; the test holds them to their targets, as [expected failures](expected-failures.md).
"As healthy" is taken to be within 1.1 times.

| Fault | Longest gap | Target | p99 of the next 10 s | Target | Later p99, against the healthy | Target |
|---|---|---|---|---|---|---|
| A committee's leader dies; freezes; a committee dies | 70; 79; 86 | 500 | 327; 326; 332 | 1,000 | 0.99; 1.02; 1.03 | 1.1 |
| The seal's leader dies ten times; freezes ten times | 507; 551 | 800 | 761; 875 | 1,200 | **1.15; 1.17** | 1.1 |
| It dies with 15 successors; freezes with them | 558; **867** | 800 | 484; 852 | 1,200 | 0.99; 1.02 | 1.1 |
| A region is cut off for 30 s | 117 | 1,000 | 387 | 1,500 | 1.27 | 1.3 |
| A third of every committee is dead for five epochs of 10 s | 774 | 1,000 | 896 | 1,500 | 1.41 | 1.5 |
| Operators censor; fence; equivocate (the worst processor) | 75; 100; 439 | 1,000 | 566; 379; 934 | 2,000 | 1.17; 1.03; 1.19 | 1.5 |
| They are slow | **2,132** | 1,000 | 820 | 2,000 | **9.35** | 1.5 |
| They do all four | 495 | 1,000 | 1,124 | 2,000 | **1.67** | 1.5 |
| A quarter is wiped | 323 | 1,000 | 695 | 1,500 | 1.01 | |

After a loss of power near the end of a checkpoint, the first new receipt comes 3.9 s after the restart, and the backlog is gone 3.2 s later; each may take 20 s. The wiped all vote 4 s after the fault.

## The misses

- **A slow liar** that leads the seal from the start has no forerunner to be compared with. It lasts about 12 s at a p99 of 800 ms, and replacing it left gaps of 0.6, 0.7 and 2.1 s at three commits.
- **Sixteen frozen successors** left gaps of 520 to 904 ms at different commits.
- **After ten leaders** the p99 settles a sixth higher. The cause was not looked for.
- **One draw seated four dead of ten together.** It came 3.5 s after the deaths. With 9.5 s to learn of them, it seated exactly three in every committee.
- Not a target, but when the region is cut off, the worst processor's p99 over the whole trial is 2.8 s.

## What the trials found

| Symptom | Cause | Fix |
|---|---|---|
| Slow operators: a gap of 3.1 s, and a p99 of 4.2 s | The leader's time for a second try ran from its draft, so a late draft was given up before anyone could vote, height after height | It also waits two aggregator's timeouts from when a third of the fleet has voted |
| A wipe: a gap of 1.0 s, and a p99 of 2.3 s | Second tries doubled the grace, and the restarted were taken for sources | Only first views count; and see [What a failure costs](faults.md) |
| A healthy p99 of 435 ms, not 326 | Once validators said that they were catching up, a fleet's first leader took aggregators of other regions, and kept them | It moves back to its own region |

A liar can still take its four second tries on purpose, and no row does that. **Tried and dropped:** counting a second try that follows another three times over
(no gain beyond the fix above), and doubling the seal's timeout after each (a third frozen went from 17 s to 5.7 s, but liars would stall for longer).
