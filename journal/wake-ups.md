# The runtime's wake-ups

Date: 2027-01-04. Commit: b3518e7. Status: current.

**Problem.** With 120 validators on one machine, the kernel made 240,000 context switches a second, for 8,000 messages. Go's profiler
saw only 0.17 of the 0.205 core that a validator used. `/proc/PID/task/*/schedstat` showed where the switches came from: three in five
were the runtime's monitor thread, which wakes every 20 µs for a while each time a process has been idle. Many of the rest were one
thread waking another to take a message that it could have taken itself.

**Options.** Thirty committees of 4 on 30 two-core machines in four regions, 150 million accounts, 200,000/s, rounds of 200 ms,
at f7f25c9. One unaudited run each, of 30 or 35 s, leaving out the first five. The slack was inherited from the shell
(`/proc/self/timerslack_ns`), and the threads set by `GOMAXPROCS`.

| Threads | Timer slack | p50 | p99 | Cores for a validator |
|---|---|---|---|---|
| 2, as it was | 50 µs, the default | 504 ms | 713 ms | 0.268 |
| 4 | 50 µs | 492 | 770 | 0.266 |
| 1 | 50 µs | 455 | 614 | 0.245 |
| 2 | 0.5 ms | 492 | 664 | 0.242 |
| **1** | **0.5 ms** | **446** | **598** | **0.221** |
| 2 | 2 ms | 438 | 721 | 0.212 |
| 1 | 2 ms | 479 | 745 | 0.212 |

**Choice.** Half a millisecond of slack always, and one thread where validators outnumber cores. At full size, one thread gave a p99 of
1,128 ms and two 1,328 (runs 19 and 20). Single runs differ by 100 ms or so; the column of cores is the steadier evidence.

Slack is inherited by threads, and the monitor starts before any Go code. So it is set by a C constructor, in three lines. Starting the
program a second time would also work, and setting it from outside would be forgotten.

One thread has a price: whatever is served beside the loop now competes with it. The [review of the entrances](entrance-review.md) found
that strangers could starve such a validator, and what it took to stop them.

**Wrong guesses.**

- That the rest lay in our own code. Work on [execution](cheaper-transfers.md), [signatures](cheaper-signatures.md) and
  [the disk](disk.md) gained a few percent each. These two settings gained 18%.
- That the runs on our own machine could settle it. Other work ran beside them, and the same setting gave 385 ms and 840 ms.

**The first seconds of a load** were slow on every fleet, by 300 ms or more for about four seconds. An idle validator has never touched the memory that
its garbage will need, and on these virtual machines a first touch is slow. It now touches that memory when it starts (too little of it, [as it turned out](bursts.md#what-was-changed)). The first five
seconds' worst p99 was 1,180 to 3,834 ms in the six runs before (18 to 21, 23, 24), under 1,000 ms in runs 25 to 27 and 29, and 1,163 ms in run 35.
Those figures are the busiest processor's.
