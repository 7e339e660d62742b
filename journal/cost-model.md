# The cost model

**Problem.** One machine misled us about the fleet several times. Four waves at 62 ms gave a p99 of 390 ms on one machine with
15 ms of delay added, and lost to the existing design on real machines. The wait is mostly queueing for CPU, and in the simulator work took
no time. A run on 240 machines is too dear to try each idea on.

    go run ./cmd/tidewater-sim cost

## Options

| Option | Verdict |
|---|---|
| Time the real code, and use that as its cost | It would depend on the host and its load, and could not be repeated. By the prices below, real BLS for 960 validators would take about a minute for each simulated second |
| Count work by hooks in the core | Exact, but it puts the model into the product, and must be redone with each change of the core |
| **Charge at the core's edges** | Chosen. Signatures are charged through `keys.Scheme` and `keys.Voter`, messages by their encoded size, and the log by the batches and headers that the core saves. The core has no hook |
| Add costs to the existing single-threaded world | It took 48 s for 10 simulated seconds of 32 × 30 with almost no load |
| **Give each machine its own agenda** | Chosen. No packet takes less than 0.5 ms, so machines run in parallel for that long and then exchange packets. The result does not depend on the number of workers. The price is that there is no referee: a trial checks only that validators agree |
| One small entry for many transfers | The limits on bundles and batches would never bind, and those spread the busiest processor over the committees |
| **One large entry for up to 315 transfers** | Chosen. It has their length, 26 bytes each, and the ledger rejects it at a glance |

## The model

Each process is one thread, which reads all that has arrived, steps once, and then writes its messages one by one. The threads of a
machine share its two cores evenly. One more thread is the machine's tunnel, which every packet between machines passes through at both ends. A validator checks
bundles' signatures and executes in its spare time, and does what is left before it votes for a header. Sixty production writers on four
large machines send the benchmark's own schedule.

| Price, on a core of slowness 1 | | Source |
|---|---|---|
| Checking votes | 360 µs, 540 µs a claim, 1.2 µs a signer | `go test ./keys -bench . -cpu 1`, on a Xeon |
| Signing a vote; adding one; a bundle's signature | 158; 16; 22 µs | The same |
| Executing a transfer; a bundle | 165 ns; 6 µs | [Unit costs](unit-costs.md) |
| A validator's runtime, beside its loop | 0.035 core | What the profiler [did not see](wake-ups.md) |
| A step; a message at each end; a batch; a block | 30; 30; 60; 500 µs | Guessed |
| A KiB sent; received and decoded; written | 1.2; 3.4; 1 µs | Guessed, apart from decoding |
| The tunnel, at each end | 80 µs a packet, 4 µs a KiB | Guessed. Runs 25, 29 and 35 confirm the total, 1.4 times a validator's CPU, but not its division |
| An fsync | 1 ms, and 2 ms a MiB | Guessed |
| The slowest machine against the quickest | 1.6 (quick), 1.5 (slow) | In those runs, the 95th percentile of CPU is 1.4 to 1.7 times the 5th |
| Slowness of the median machine | 0.66 (quick), 0.95 (slow) | **Fitted** to the two unchanged runs below |

**Wrong guess: that all of a validator's CPU is in its loop.** That fitted the quick machines at once (p50 500 ms, p99 662, 0.149 core). But on the slow ones, the slowness that
should have given 0.23 core gave medians of 815 to 1,040 ms in three seeds, where 711 was measured. The runtime's share was added for that reason.

**Left out:** handshakes, pauses of the collector, a host that withholds its cores, TCP's windows, and executing a round again after a fence. Nothing is charged for the size
of the state, so checkpoints, replay and restoring are far too cheap.
