# The checks in twenty minutes

Date: 2027-01-08. Commit: ef75713. Status: current.

**The problem.** `.ci/run` took 52 minutes on 32 cores. It had five phases in turn. In some, one test waited for minutes beside idle cores. In others, tests with real deadlines
shared cores with whatever else ran, and [failed by luck](bugs/bug-t7-tests-that-needed-a-quick-machine.md).

**Measurements.** Each stage ran on ten cores of a machine whose other cores were busy. The sweeps' times are worked out from their CPU time.

| Stage | Cores | Seconds | Stage | Cores | Seconds |
|---|---|---|---|---|---|
| `sim_table` | 8 | 460 | `long_slow` | 2 | 340 |
| `planted` | 8 | 360 | `long_rest` | 10 | 290 |
| `sim_seeds` | 8 | 250 | `long_alone` | 10 | 210 |
| `sim_rest` | 8 | 170 | `check_1`, `check_2` | 4 each | 180, 230 |
| `sim_full` | 4 | 150 | `blackbox_1`, `blackbox_2` | 4, 6 | 160 each |
| `fuzz` | 8 | 190 | `overload` | 4 | 130 |
| `spec` | 10 | 90 | `race_store` | 2 | 260 |
| `test` | 10 | 110 | `race_rest`, `race_waits` | 8 each | 120, 35 |
| `release` | 4 | 115 | The other five | 1 to 6 | 7 to 100 |

**Options.** These times on 32 cores are calculated, and leave out the tools and the first build.

| Option | Minutes | Verdict |
|---|---|---|
| The sweeps at the lowest priority, on the cores of the tests with real clocks | 12 | Those tests passed so while they were measured. But a validator takes such cores for busy, and slows its catching up |
| Tests with real clocks first, and then all sweeps together | 15 | The sweeps' memory adds up: ten rows of the table of faults took 20 GB |
| Each stage starts when its cores are free, the longest first | 17 | Narrow stages take the cores as they come free, and the wide ones end up last |
| The same, in an order found by search, with times that vary by a sixth | 15 | Chosen. A stage has the same cores on any machine that has so many, so it can be tried alone |

**Result.** A whole run on a fresh clone of e6b9273 took 850 s on 32 quiet cores, with the tools installed and Go's caches warm.

**What else changed.** The simulator's long tests run side by side. The race detector skips `internal/protocol`, where `test/layers` forbids goroutines. A test's network counts on 1.5 cores and not four:
four networks kept about three cores busy. No limit, workload or seed has changed.

**The black-box check** moved to `test/black-box`. CI runs four scenarios that broke no promise in any recorded run, and the 30 doctored records. No scenario was dropped.

**What failed.** Two workers for each planted bug, and eight bugs at once, took 33 CPU-minutes in place of 48. But two hunts then ran on alone for minutes, so it was not kept.

**Luck that is left.** Those two bugs, `new-view-without-a-quorum` and `endorsement-not-taken-from-the-lock`, were first caught at seeds 5,832 and 3,359 of the 20,000 allowed. All others were caught by seed 212.
A change of behaviour plays other runs, so at those rates about one such change in thirty would miss one. They need scenarios that aim at them. *They [have them now](tests-of-the-latest-protocol.md#planted-bugs).*

**Cost.** Stages no longer contend for cores, and contention has found real bugs. `CONTEND=1 .ci/run` brings it back. They still share the disk.

## The order at 20c686d4

A whole run took 1,704 s. Its last 270 s had only `spec`, on 8 of 32 cores.

| What grew | From | To | Why |
|---|---|---|---|
| `spec` | 90 s | 445 s | The model of a committee gained commits in views that were left. Its flaw `CommitAnyView` is searched by one thread, now through 5.5 million states. At 127d855b that was 1.5 million, in 59 s |
| `sim_table` | 460 s | 903 s | Not since 127d855b: its healthy row took 138 CPU-seconds there and 145 now, on one machine. Two fifths of that is executing transfers, and the profile shows no waste. The other rows were not compared |
| `race_rest` | 120 s | 495 s | `proof` and `ledger` take 275 and 214 s on one core each, and began last. So the stage kept half of its cores busy |

`spec` now has four cores, and begins in the first third. `proof` and `ledger` have a stage of two. The order was searched again, with times that vary from 0.88 to 1.2 of the measured ones, and with guesses for the three stages that changed.
That gives 1,475 s with the first build, by calculation. No order can give less than 1,435 s, since that is what the stages hold of 32 cores. They use two thirds of it, and the rest is room for tests with real clocks.
