# The cost model

Date: 2027-01-04. Commit: 626fdbb. Status: current.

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

## The trials on real machines, and what the model says of them

Commit 651b57d is c7ff9a5's protocol with **unsafe shortcuts, only for measuring**. It is in this history, merged without its changes. Each
real figure is one run of 30 s on 960 validators and 240 machines, with 150 million accounts, at 200,000/s, with answers checked but no audit.

| In `TW_X` | Change |
|---|---|
| `k` | The network never idles |
| `o`; `l` | Voters check no other committee's certificate, and there are no previews; nor does the seal's leader check any |
| `p`; `s` | Committees skip their second phase; aggregators wait less |
| `cnabge` | One trip through the tree for each height, with receipts a height later; no previews; writers aim at a slot; late bundles move on; commit votes are added up near the seal's leader |
| `TW_WAVES` | A committee has a slot in only one round of so many |

Commit 947bb5d runs the same code under the model. Its prices were fixed before any of these trials was simulated. The model's figures are seeds 1 and 2,
of 10 s each, and the error is that of their mean. Times are in ms.

    TW_X=cnabge TW_WAVES=4 TW_FLIGHT=8 go run ./cmd/tidewater-sim cost --machines slow --round 62ms --seed 1

The real runs did not record how many rounds they allowed in flight. With waves I assumed half a second's worth (`TW_FLIGHT`), and otherwise two.

| Machines | Change | Waves | Round | p50 | Model | Error | p99 | Model | Error | Between seals | Model | Cores | Model |
|---|---|---|---|---|---|---|---|---|---|---|---|---|---|
| quick | None (**fitted**) | 1 | 250 | 497 | 493, 493 | −1% | 680 | 705, 675 | +1% | 248 | 249, 247 | 0.15 | 0.16 |
| quick | None | 1 | 150 | 461 | 455, 445 | −2% | 645 | 608, 603 | −6% | 165 | 168, 165 | 0.20 | 0.20 |
| quick | `o` | 1 | 150 | 433 | 392, 412 | −7% | 567 | 518, 547 | −6% | 154 | 151, 153 | 0.16 | 0.15 |
| quick | `op` | 1 | 150 | 382 | 361, 426 | +3% | 508 | 501, 572 | +6% | 151 | 150, 156 | 0.14 | 0.14 |
| quick | `opls` | 1 | 170 | 363 | 381, 414 | +10% | 502 | 522, 561 | +8% | 169 | 169, 170 | 0.14 | 0.14 |
| quick | `opls` | 1 | 125 | 384 | 384, 466 | +11% | 506 | 513, 656 | +16% | 135 | 143, 175 | 0.15 | 0.15 |
| quick | `opls`, at 600,000/s | 1 | 200 | 557 | 856, 779 | **+47%** | 1,091 | 1,675, 1,736 | **+56%** | 204 | 299, 275 | 0.20 | 0.20 |
| slow | `k` (**fitted**) | 1 | 250 | 711 | 732, 781 | +6% | 1,002 | 999, 1,052 | +2% | 261 | 271, 291 | 0.23 | 0.21 |
| slow | `ko` | 1 | 200 | 523 | 548, 593 | +9% | 715 | 787, 873 | +16% | 198 | 207, 219 | 0.20 | 0.18 |
| slow | `cnabge` | 2 | 80 | 889 | 804, 1,002 | +2% | 1,215 | 1,028, 1,375 | −1% | 186 | 192, 237 | 0.27 | 0.23 |
| slow | `cnabge` | 4 | 62 | 860 | 648, 740 | −19% | 1,137 | 886, 1,016 | −16% | 192 | 154, 178 | 0.22 | 0.21 |
| slow | `cnabgeo` | 4 | 62 | 757 | 562, 624 | **−22%** | 1,041 | 792, 871 | **−20%** | 177 | 126, 149 | 0.19 | 0.17 |
| slow | `cnabgeol` | 4 | 62 | 579 | 545, 583 | −3% | 1,072 | 786, 873 | **−23%** | 121 | 125, 140 | 0.19 | 0.17 |
| slow | `cnabge` | 8 | 100 | 570 | 529, 585 | −2% | 1,282\* | 1,315, 1,427 | +7% | 121 | 113, 127 | 0.16 | 0.16 |
| slow | `cnabgeo` | 8 | 100 | 451 | 502, 567 | +19% | 1,268\* | 1,329, 1,419 | +8% | 99 | 107, 121 | 0.15 | 0.15 |
| slow | `cnabgeol` | 8 | 70 | 450 | 515, 533 | +16% | 663 | 760, 824 | +19% | 88 | 114, 122 | 0.17 | 0.15 |

\* The busiest processor's bursts waited one more turn of 800 ms. The other load machines saw 810 to 830, and 630 to 640.

**Size.** Of the 14 trials that were not fitted, the p50 is within 20% in 12, the p99 in 11, and the cores in all. The median error is 9% for the p50 and 12% for the p99.

**Order.** Of the 57 pairs of runs on one set of machines, the model puts 51 in the right order by p50, and 46 by p99. It finds the best on the slow machines
(8 waves at 70 ms), the gain from checking fewer certificates, that 2 waves lose, and the long tail of 8 waves at 100 ms.

**Misses.**

- **It says that 4 waves at 62 ms beat the unchanged design on slow machines, and they lost.** That is the very mistake that one machine made, though smaller. The
  model is 16 to 23% too hopeful of their p99, so distrust a gain of less than a quarter from a quicker beat.
- At 600,000/s it is half too gloomy, and in both seeds replaces the seal's leader. Do not take the highest rate from it.
- It cannot rank the four best runs on quick machines, whose real p99s are 502 to 567 ms. Two seeds of one design differ by up to a third, which is more than that.

**Wrong guess: that both of the first two misses come from charging the tunnel too much for bytes and too little for packets.** With `--packet 160us --packet-kib 1500ns`, which keeps about the same total,
600,000/s still gave a p99 of 1,581 ms. The unchanged slow run rose to 1,367, and 4 waves still beat it, at 1,279. The prices stayed as they were.

**One fault** can be compared. On the quick machines at 190,000/s, killing the seal's leader left a gap of 1.6 s, and a p99 of 3.1 s for 6 s. The model gives 1.5 s and 2.0 s, so it is
too hopeful about draining the backlog, or about something that it leaves out, such as the new leader's handshakes.

    go run ./cmd/tidewater-sim cost --machines quick --rate 190000 --fault kill:seal-leader@2s --range 2s..8s

**Its own cost.** 10 s of 32 × 30 take 170 to 300 s of CPU, and 3 to 4 GB now that the disks share their blocks (8 to 18 GB before). On four cores of a busy machine that was 65 s.
