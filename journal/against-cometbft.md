# Against CometBFT

Date: 2027-01-04. Commit: aef9db8. Status: current.

The aim: with 32 validators each, on one machine, five times CometBFT's highest rate at p99 ≤ 1 s.

    go run -C test/cometbft . --on disk --budget 3m20s        # the last lines are the table

## The second core: the lead has shrunk

The lead was not to shrink, and **it has, by about 15%**. CometBFT was not run again. The two cores took turns on one idle machine,
as 8 × 4 in the comparison's shape, audited ([every try](past-runs.md#results-44)).

| Files | First core, `c7ff9a5` | Second core, default quota | Medians |
|---|---|---|---|
| On disk | 1,400,000, 1,400,000, 1,400,000 | 1,300,000, 1,200,000, 1,200,000 | 0.86 × |
| In memory | 1,400,000, 1,700,000, 1,550,000 | 1,300,000, 1,200,000, 1,300,000 | 0.84 × |

If CometBFT is as it was, the 7.1 times below would now be about 6. That is an inference. At 1,300,000 a second the median wait is
half of the old in memory, and usually two thirds on disk.

**The first limit is the new [quota](quotas.md).** The busiest processor sends 42%, so it meets its quota at about 1,200,000 in all.
Beyond that the median stays flat while the p99 grows every second, as one queue would make it. The default was left alone: it bounds what
a hostile processor costs the others, and is already generous for that. `--batch-work` lifts it for a test network.

We guessed that the quota was the only limit, and were wrong. Without it the second core passed one try of six at the first's limits.
At 1,600,000 it failed every try, at rounds of 50, 100 and 200 ms, and the busiest processor was again the worst.
Two suspects have not been told apart: batches hold 48 MiB a second in all, which is little more
than that load; and a leader's room starts at 512 KiB and grows by an eighth with each batch, which is slow for a try of a few seconds.

The rest of this file is about the first core.

## The first core

**On disk it is reached: 7.1 times, the median of three runs.** The machine was a 32-core AMD EPYC virtual machine that ran
nothing else, on a host with other tenants. [Every try](../test/cometbft/results/6-to-11-disk-quiet.txt) is kept.

| Run | Commit | CometBFT | Tidewater | Ratio |
|---|---|---|---|---|
| 7 | `dbc54ed` | 214,000 (two threads)* | 1,560,000 (8 × 4) | 7.3 |
| 9 | `dbc54ed` | 219,000 | 1,560,000 (8 × 4) | 7.1 |
| 11 | `dbc54ed` | 214,000 (two threads)* | 1,460,000 (8 × 4) | 6.8 |
| 6 | `ea624d2` | 219,000 | 1,400,000 (4 × 8) | 6.4 |
| 8 | `ea624d2` | 205,000 | 1,320,000 (4 × 8) | 6.4 |
| 10 | `ea624d2` | 211,000 (two threads)* | 1,280,000 (8 × 4) | 6.1 |

\* Time ran out before one or two of its variants. They lost in every run that tried them.

- Each try is 6 s, with answers checked but no audit. Neither rate is shown to last: Tidewater's writes over 1 GB/s, and
  [longer runs](baseline.md) have stalled at less.
- **Much of the ratio is how the two use a disk.** With files in memory CometBFT reached 570,000 (run 5). That was not measured
  again; against it, Tidewater's present rate would be under three times.
- CometBFT gets our validators' timer slack, as its program links package `node`. In the even runs it was built without
  `slack_linux.go`, which made no difference beyond the noise. Two threads did about as well as four, and one never won.
- Tidewater's rounds are 200 ms, because at shorter ones it would cut bundles more often than CometBFT.

## The busiest client

`perf record -g` of `tidewater bench` at 1,600,000 a second, on a shared machine, put the clients' loops at 2.1 cores. The
busiest processor sends 42%, so its one goroutine was about full. Much of that was misses of the cache in Go's map of pending
keys. `dbc54ed` keeps them in a table of 8-byte cells, and warms that and the index for 64 keys at a time. It is the only change
from `ea624d2`, and raised the median from 1,320,000 to 1,560,000. What is left of the profile is flat. A second goroutine for
each client was not tried.

## Earlier runs, on a busy machine

These reached the aim on disk in one run of two, and missed it in memory in all. All runs shared the machine with other tests, whose load came and went
from one try to the next, so the rates are lower bounds and the ratios are rough. The first four each covered one medium
(`--on`), in under three minutes; the fifth is the whole command, at dc6a97f, beside much less. The load average includes what the tries before added.

| Run | Files on | Load average, 32 cores | CometBFT | Tidewater | Ratio |
|---|---|---|---|---|---|
| [1](../test/cometbft/results/1-memory-busy.txt) | `/dev/shm` | 280–356 | 120,000 | none: time ran out, failing at 364,000 | – |
| [2](../test/cometbft/results/2-memory-busy.txt) | `/dev/shm` | 84–269 | 363,000, and still passing when time ran out | 1,070,000 (1 × 32, 100 ms) | at most 2.9 |
| [3](../test/cometbft/results/3-disk-busy.txt) | disk | 271–330 | 181,000 | 308,000 (1 × 32, 200 ms; no time for other shapes) | 1.7 |
| [4](../test/cometbft/results/4-memory-busy.txt) | `/dev/shm` | 248–453 | 326,000, and still passing when time ran out | 727,000 (1 × 32, 100 ms) | at most 2.2 |
| [5](../test/cometbft/results/5-both.txt) | disk | 12–52 | 170,000 | 974,000 (4 × 8, 200 ms) | 5.7 |
| 5 | `/dev/shm` | 29–52 | 570,000 | 1,030,000 (4 × 8, 100 ms) | 1.8 |

`/dev/shm` makes fsync free, so those rows compare protocols and CPU, not systems that anyone could run. Each try is
6 s of steady load on a new network. That is short: a rate some 10% beyond what can be sustained may pass, for both.

## What is the same

CometBFT 1.0.1 is an unmodified library, with the application in its process. Each validator is a process of up to four
threads, with its own sockets and files, and syncs its consensus log, signer's state and blocks as usual. A transaction
is one of our bundles, decoded, hashed, verified and executed by package `ledger`, once on each validator. Bundles are
cut by the same rule (2,048 entries or 50 ms). The generator, clock and checks are those of `tidewater bench`: 60
processors, a million accounts, open loop, from the time that a transfer was due.

## What favours CometBFT

- Its wait ends when the client has checked the commit's signatures and the bundle's place under the header. The
  outcome is taken on a validator's word, as its proof comes a block later. A Tidewater receipt proves the outcome.
- One client checks each commit for all 60 processors, and keeps no index of keys. Tidewater runs 60 real clients.
- Mempools do not gossip. The client works out who proposes next, and sends to them in binary, not JSON-RPC.
- Each validator has four peers. Four liars could cut one off, where 32 validators should bear ten.
- The application writes no checkpoints, and the transaction index is off.

## Tuning

Single tries, on a machine whose load moved between 50 and 290, so only large differences mean anything.
[All of them](../test/cometbft/results/tuning.txt). Unless it says otherwise: six peers, gossip sleep 10 ms, flush
2 ms, `timeout_commit` 0, recheck off, rate limits lifted, 64 KiB packets, 16 MiB blocks, Pebble, `GOGC=400`, `/dev/shm`.

| Change | p99 at 200,000/s |
|---|---|
| None | 328 ms |
| Four peers (chosen: it took a fifth less CPU) | 372 ms |
| Full mesh | collapsed, at 109,000/s |
| Mempool gossip, from one random validator | 2,828 ms |
| Gossip sleep 30 ms | 455 ms |
| Sleep of up to 5 ms inside the gossip loop | 1,076 ms |
| Flush 10 ms | 495 ms |
| `timeout_commit` 50 ms | 529 ms |

With four peers and 650,000/s offered, a gossip sleep of 3 ms (chosen) carried 537,000/s, 1 ms 510,000 and 10 ms
376,000. With 600,000/s offered, goleveldb, two threads, and `GOGC=1000` with 16 KiB packets each carried less than
the 271,000/s without them. The block size was not varied: no block came near it at a rate that passed. Stock settings
with a full mesh did not carry 20,000/s, but that try met the worst load. Other versions of CometBFT were not tried.

## What the earlier runs said

- I expected CometBFT to stop near 125,000/s. Much of its usual slowness is redundant gossip, which a sparse graph
  and a client that knows the proposer remove. What is left is a fair opponent at this size.
- I thought that the disk, which took 275 MB/s from one writer, capped any protocol near 370,000/s. Run 5 shows that to be wrong,
  at least for six seconds: Tidewater was nearly as fast on disk as in memory. CometBFT lost 70% on disk, so the 5.7 is about
  how the two use a disk, and the 1.8 about protocols and CPU. Other tests were using that disk, and it is one run.
- In run 5, four committees of 8 beat one of 32, by about a quarter. Committees spread a leader's traffic over many machines'
  links, and loopback has no such limit, so this comparison cannot show most of what they are for.
- Just above its limit in run 2, Tidewater's median stayed near 250 ms while 2% went unanswered. That looks like one
  client falling behind (the busiest sends 42%, over 500,000/s), not the validators. That was a guess, which the [profile](#the-busiest-client) later bore out.
