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

**Left out:** TCP's windows, executing a round again after a fence, fetching a checkpoint, and replaying a validator's own disk.
Only the [rough machines](#rough-machines) have handshakes, pauses and the cost of an absence.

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

## Rough machines

On `slow`, the death of nine in every committee gave a p99 of 0.95 s, where real machines gave 2.6 to 4.9. With handshakes and pauses added,
a wipe still gave 1.5 s against 3.7 to 11.7, and no trial had a long freeze, a checkpoint or a step in the load.

| Added, at slowness 1 | | Source |
|---|---|---|
| Slowness; a packet; a pause about every 2 s | 1.05; 115 µs; 22 ms | **Fitted** to the healthy seconds of [results 46](past-runs.md#results-45-to-47) |
| The same on `rougher`, and stolen time | 1.2; 125 µs; 18 ms; 3% | **Fitted** to how busy a slower set was. Its waits are longer than that set's |
| A handshake, at each end | 1.5 ms, and three round trips | Guessed |
| Starting with 150 million accounts; ending | 550; 100 ms | Guessed, knowing that wiped validators reconnected after 0.8 s and left machines 86% busy |
| Serving a block | 3 µs a KiB | Guessed. A fetched block is also written, and catching up sees how busy its machine is |
| What a frozen process finds | 1 MiB from each sender, and its last 5 s | The first is guessed; the second is the mesh's rule. Senders are read in turn, with a step after each 10 ms of reading |
| A chunk copied and hashed; written | 350; 200 µs | **Fitted** to the 40 ms a second that a scan added to real validators. It is charged only with `--scan`, on any machines |

No price was changed after the trials below had run. [The manual](../docs/internals/simulator.md) has their flags. They ran c7b185c, and a prototype on top of it with standing views and racing
sources, at 32 × 30 and 200,000/s. For speed, that build shared execution among validators, skipped the fleet's first start, and had a warm-up of 1 s unless the trial sets one.
Neither it nor the prototype is in this repository. Each figure is one real run, or one seed, in ms.

| Trial | Real p50 | Model | Real p99 | Model |
|---|---|---|---|---|
| c7b185c, healthy | 430; 410 | 442; 386 | 664; 770 | 815; 725 |
| A step: the first 9 s, and in the model 4 s | 451; 614 | 433; 417 | 1,180; 1,180 | 682; 805 |
| Nine in every committee thaw after 20 s | 1,573; 4,325 | 3,551; 4,067 | 2,425; 10,093 | 6,100; 6,577 |
| 240 are wiped | 5,767; 1,475 | 4,211; 2,474 | 11,665; 3,736 | 7,543; 5,234 |
| A scan at 80 chunks a second: over a minute, and in the model 10 s | 647; 578 | 500; 439 | 2,097; 3,213 | **896; 804** |
| The prototype, a step | 451; 1,049 | 486; 387 | 827; 3,310 | 953; 602 |
| Its thaw | 4,653 | 3,527 | 12,321 | 7,758 |
| Its wipe | 770 | **1,860** | 2,327 | **4,028** |

| Also | Real | Model |
|---|---|---|
| Machines busy in a wipe's first second, p50/p90 | 86/98% | 84/99; 81/99% |
| Blocks fetched in its 10 s | 37,000 | 29,000; 33,000 |
| Machines busy in a thaw's first second | 87/97% | 77/99; 79/99% |
| What a scan adds to a height | 60 ms | 28; 27 ms |
| The prototype's duplicate batches in a step's first second | 19,000 to 40,000 | 49,000; 35,000 |

Thaws and wipes of c7b185c fall between the two real runs, but those differ three- to fourfold. Trust such a p99 only to a factor of two or three.

**Misses.**

- **A scan's p99 is about a third of the real one.** Real leaders were deposed about once in half a minute, and none was in these 10 s. On `rougher` the p99 is 1,335.
- Healthy machines are about 48% busy, against 58%, so there is too much room for added work. A step's p99 is over a third too low.
- The real wipes came before the first checkpoint, and so replayed the log, as the model does. Nothing here says what restoring a checkpoint costs.
- Connections never close from idleness, and a dial to a frozen process succeeds.

**Wrong guess: that the prototype's duplicates come from the size of the step.** A step to 2,000/s gives as many. They come on waking from rest,
from asking ahead for overdue slots: without that rule there were 122.
