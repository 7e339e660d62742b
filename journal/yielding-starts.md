# A start gives way to the voters on its machine

Date: 2027-01-08. Commit: 6aeb7f83. Status: current.

*The least share of a core now [rises from nothing](what-returns-cost-payers.md).*

**Problem.** When nine of every 30 validators restarted, each loaded for 12 s at 0.55 core, beside three voters on two cores.
The p99 went [from 0.9 to 3.5 s](past-runs.md#results-45-to-47).

## Options

Three stand-ins for voters share two cores. Each sleeps for up to 4 ms, works for 1 ms, and syncs 64 KiB every eighth time.
A fourth process works in pieces of 5 ms, which is what the first touch of a huge page takes on this virtual machine. Each process has its own
session, as under systemd or `tidewater host`. The figures are a voter's, in ms, from one run of 3 s each on Linux 7.3.

| The fourth process | Late to wake: mean, p99 | Sync: mean | Its cores |
|---|---|---|---|
| None | 0.22 to 0.25, 1.2 to 1.5 | 1.5 to 1.7 | |
| Default priority | 0.60, 2.6 | 2.7 | 0.97 |
| Idle class, and a nap after each piece | 0.56, **5.0** | 2.6 | 0.68 |
| Batch class, long slice | 0.57, 2.2 | 2.6 | 0.97 |
| Idle class, long slice | 0.32, 4.2 | 2.0 | 0.64 |
| Idle class, nice session | 0.46, 5.3 | 2.8 | 0.70 |
| **Idle class, long slice, nice session** | 0.19, 1.2 | 1.7 | 0.56 |

The first guess was that the idle class would do. Within one session it does. Between sessions it doubles the tail: a waking voter is sent to the
core that looks free, and then waits there, since the two groups weigh the same. With pieces of 0.25 ms, naps cure that (0.25, 1.4), but a page fault cannot be cut up.

## The choice

`internal/runtime/polite` sets all three for the thread that loads, from opening the folder to touching the heap, and takes them back before the validator listens.
Only a process with `CAP_SYS_NICE` or an `RLIMIT_NICE` of 20 may leave the idle class, so the systemd unit grants that limit. Any other gets the batch class, which gains little.

A real validator that builds 150 million balances beside the same stand-ins:

| | Late to wake: mean, p99 | Sync: mean | Loading, if all memory is cold |
|---|---|---|---|
| Before, four runs | 0.54 to 0.58, 2.2 to 2.3 | 1.9 to 2.6 | 4.1 to 5.1 s |
| After, two runs | 0.32, 1.6 to 1.9 | 1.9 to 2.0 | 8.1 s |

It gives way only while it has had a fifth of a core. Beside three more processes that never sleep, it loaded in 14 s.

**What failed.** Lowering every thread was simpler, and covered the collector too. But the goroutine that should raise the priority again then starved with the rest:
on a full machine, one start stood still for 80 s.

**Not covered.** Containers are groups whose weights only their owner can set. The idle priority of reads counts only on a disk that has a scheduler, and virtual disks usually have none.
