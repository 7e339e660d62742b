# The 40 GB case and a blackout, on a cluster

Date: 2027-01-10. Commit: 20c686d4. Status: current.

**The questions.** One machine cannot hold 240 validators with 150 million accounts each, so these need a cluster:

1. With the changes to repair, does a wiped quarter meet its targets among liars, and what is each validator waiting for if not?
2. Where do the seconds go between a blackout and the first receipts?

Both ran first on 240 validators, on 60 machines of two cores.

Only 960 can then show whether the targets are met. There a lane has eight committees, where one that loses its quorum here leaves its whole lane to one other, and audits gave up only at that size.

## A blackout

All 240 were killed for 5 s, after 210 s at 200,000 transfers a second. Each figure is one audited run, in seconds after the restart. The runs had different machines, and two of the second's did not start.

| | 20c686d4 | 66121f7b |
|---|---|---|
| Time that hosts took: the median machine; the ninth decile | 8%; 21% | 6%; 17% |
| Loaded: the first / half / a quorum / 90% / the last | 11 / 19.6 / 21.5 / 26 / 46 | 9 / 18.2 / 19.6 / 22 / 29 |
| Half of those that resume have done so | 21.9 | 20.3 |
| How many resume | 168 | 170 |
| First receipts | 25 | 23 |
| Nearly all vote in their committees | 34 | 30 |
| The worst p99 of 10 s | 52 | 36 |

While they load, machines are 98% busy: the kernel has 60% of the first 4 s, for the first touch of the balances, and then a quarter. From 20 s on a sixth is idle, while committees lack their quorums.
From 34 s on they are 90% busy again, with the backlog. The last to load were on the slowest machines.

**What stands in the way** is the loading. On a busy local machine, one start took 6.2 s of processor time:

| Part | Seconds | The least that it could take |
|---|---|---|
| Adding 84 million changes | 2.0 | 59% of it is one instruction, which waits for memory |
| Reading 42 million entries | 1.3 | |
| The kernel: reading the log, and the first touch | 1.4 | About 3.5 on the virtual machines |
| Filling and checking 150 million balances | 0.7 | Two passes over 1.2 GB |

Four starts on two such cores cannot end in 12 s unless less of the log is added. That needs balances to be copied more often, which [taxes every second](quick-starts.md) for a rare event. We changed none of it.

## A quarter is wiped

Sixty were wiped while 72 gave false and slow answers, with profiles of 64 bytes. Times are seconds after the wipe, for half / 95% / the last of the wiped.

| | Target | 20c686d4 | 66121f7b |
|---|---|---|---|
| The load | 200,000 | 162,000, and 20 validators never started | 200,000 |
| The checkpoint is restored | | 67 / 101 / 136 | 67 / 87 / 99 |
| They vote | 95% in 120 | 93 / 155 / 270 | 103 / 197 / 229 |
| They are complete | 300 | Five of 54, until the load ended at 260 | 177 / 297 / 323, under load |
| Bytes of shards for each sealed byte | | 0.50 | 0.14 |
| The worst p99 of 10 s | 1.2 | 7.3 | 8.1 |

Both were audited, and no answer was wrong. [Menders](bugs/bug-116-one-slow-mender-made-all-slow.md) made the difference in bytes. Voting now waits for processor time, of which a returning validator takes only a third of a core.
The second run's worst waits came when one committee had 19 voters, so that the other of its lane carried both, and while most victims replayed.

## On 960

[One run](runs-before-protocol-7s-release.md#a-state-of-40-gb) of e79af60b met only the target for audits. Three things stand in the way:

- **Waits.** The p99 was over 2 s for most of the first minute, while about 715 validators voted. The seal's leader was replaced five times in 33 s, and there were two second tries. From 90 s on it was about 1.1 s.
  That is [the fleet without spare votes](where-the-time-goes.md#what-stands-in-the-way) again, and no fault of the repair.
- **Voting.** Half had restored after 56 s, but 95% only after 97 s, and the slowest then have the most to replay.
- **Shares.** A victim took in about 2.5 MB a second, and needed 950 MB where one of 240 needed 560. So 240 validators do not show this target's miss. [Menders](bugs/bug-116-menders-among-960.md) decoded each volume about a dozen times.

## The last run on 960

**The questions.** Only 960 validators can show whether [the menders' fix](bugs/bug-116-menders-among-960.md) meets the targets of the repair. The whole table of faults and a blackout have not been run at that size with this release.
And are freezes and deaths worse than with 5151f1b8, as one earlier set of runs suggested? So the two take turns on the same machines.

**The answers,** for 454b67a9, are in [the results](../results/fleet/README.md). The machines ran for under an hour.

- **Freezes are not worse than with 5151f1b8.** They were three times better in both runs, and deaths and restarts about the same. So the earlier difference was most likely the hosts'.
- **The menders' fix works, and is not enough.** Shards took 0.12 bytes for each sealed byte, where they had taken 0.44 over a shorter row. Half of the wiped were complete after 218 s, under load, where it had been 391 s, partly without. The counters of menders were not collected.
- **The worst wait in that repair was 16 s, where it had been 6.8.** It came 20 to 80 s after the wipe, mostly before any repair of shares begins, so the menders are not its likely cause. Only about 705 voted, since some fifteen others were too slow, and four leaders of the seal were replaced in that time. It was not traced further.
- **A blackout is no better at this size:** first receipts after 34 s, against 32. A quorum voted after about 32 s.
