# What a returning validator costs the voters

Date: 2027-01-08. Commit: fdac6d4. Status: current.

*The pace is no longer halved: see [one budget](one-budget.md). The scrub no longer waits after a long start.*

**Problem.** With four validators on each two-core machine, a thaw cost more than the freeze. The thawed hashed and passed on old batches, answered
hellos that nobody waited for, and replayed at three times the log's rate. A start also left 400,000 connections, which were probed and closed together.

## Options

| Option | Numbers | Verdict |
|---|---|---|
| Skip, undecoded, what came during a freeze of over 3 s | The simulated thawed passed on 42,000 old batches in 250 ms | **Chosen.** It adds 250 ms to the freeze |
| Keep only 250 ms of batches for a peer that is down or stuck | It was 5 to 10 s of them | **Chosen** |
| Dial nobody but a neighbour only to say that one is behind, or current | On the fleet each of ten thawed validators spent 180 to 330 ms dialling | **Chosen.** That this word was the cause is inferred |
| Halve the pace on a shared machine that is over 70% busy | 1.7 times the log's rate, and not 3.4 | **Chosen** |
| Ask for 1 MiB of blocks, and never of a laggard | It was 4 MiB | **Chosen** |
| Lower the scheduler's priority | Not measured | Not built: raising it again needs a privilege, and it means nothing between control groups |
| Close unused connections over two minutes, unprobed | About 30 packets a second for a validator, by calculation; 250 if closed within 15 s | **Chosen** |
| Let up to 256 KiB of batches wait for the next record's write | Not measured apart | **Chosen** |
| Drop ML-KEM from handshakes | Both sides take 1.55 to 1.77 ms, against 1.70 to 2.13 (`BenchmarkHandshake`) | Not worth the secrecy of recorded traffic |
| Resume sessions | Not measured | Not built: most handshakes follow a start, when there is no ticket |

## Results

Twelve validators and a load of 200,000 a second shared four cores of a busy machine. Three froze for 20 s, or were wiped 20 s into the load.
Old and new alternated three times, under `scripts/faults.sh`. The changes were not measured apart, and these runs were not audited.

| The first 10 s | Before | After |
|---|---|---|
| Thaw: a victim's CPU, ms a second | 290, 321, 294 | 149, 216, 216 |
| Thaw: p99, ms | 664, 614, 664 | 360, 520, 463 |
| Thaw: p99 of the worst 10 s in 30 | 672, 983, 664 | 819, 598, 590 |
| Thaw: seconds until its CPU is a voter's again | 11, 13, 15 | **Over 30, 26, over 30** |
| Wipe: a victim's CPU, ms a second | 371, 382, 312 | 239, 250, 266 |
| Wipe: p99, ms | 721, 500, 2,015 | 541, 672, 1,638 |
| Wipe: seconds until its CPU is a voter's again | 11, 9, 13 | 20, 19, 19 |

So a returner takes a quarter to a third less at a time, for at least twice as long. A wipe's p99 gained nothing that shows.
The fleet has run only an earlier form, which skipped batches alone and had the old pace. Its thaw stopped the log for seconds at a time.

## A loss of power

Four validators with 150 million accounts and 100 s of log loaded in 4.7 to 8.4 s on two cores, and then waited 2 s to resume. In the slowest, 57% of the CPU went to
the first touch of the balances, and about 30% to the log. The scrub then took up to an eighth of a thread, so it now waits after a long start. That gain
was not measured, and loading is no quicker.
