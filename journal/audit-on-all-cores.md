# An audit on all cores

Date: 2027-01-08. Commit: e1931be. Status: current.

**Problem.** Ten million entries a second leave 100 ns for whatever one goroutine must do. The one that executed took 500 ns, and another decoded every block.

**Choice.** A block records what each entry did, so leaves, credits, keys, totals and rows can be worked out for many blocks at once, before execution (`ledger/digests.go`).
Execution then takes those hashes, and must give the recorded results, lapses and tips. No check is dropped: `TestADigestedReplayAcceptsOnlyWhatExecutionGives` seals ten kinds of lie.
Files are decoded ahead. A checkpoint's chunks, the payers' balances and the sums are shared among cores. Balances are on huge pages, and the heap no longer doubles.

| Option | Why not |
|---|---|
| Stretches within one process | 1.2 GB each, and a first audit has no checkpoints |
| Checking each account's history on its own core | A second copy of the rules of execution |
| Comparing the results, in place of hashing the executed block again | It saves under 10 ns, and the figures below include it. It was taken out, since it would have passed over the header's new root of earlier headers |
| A prefetch of each balance as its entry is read | Built again, and [lost again](cheaper-transfers.md): execution went from 87–101 ns to 133–195 |

    go test ./internal/service/audit -run '^$' -bench BenchmarkAudit -benchtime 1x

These are alternating runs of 10 million transfers on three cores of a machine with a load average of 35 to 56. The goroutine's time is from a profile, less the work that it shares out.
Before is commit 9ed71e6 for protocol 3. For protocol 4 it already has sorted runs and hashes side by side. The heap could still double in both columns.

| | Before | After |
|---|---|---|
| Executing goroutine, protocol 3, ns an entry | 518, 497, 471 | 119, 125, 129 |
| Executing goroutine, protocol 4 | 516, 543, 498 | 117, 114, 107 |
| Millions a second, protocol 3 | 1.35, 1.36, 1.44 | 1.57, 1.61, 1.49 |
| Millions a second, protocol 4 | 1.25, 1.22, 1.36 | 1.54, 2.04, 1.95 |

Collecting at a tenth of the heap then took protocol 3 from 1.79, 1.87 and 1.49 million to 2.13, 2.50 and 1.93, and memory from 2.6 to 1.5 GB: fresh pages are dear.
In single runs on one, two and three cores, protocol 4 did 1.03, 2.01 and 2.81 million, and protocol 3 did 1.04, 1.84 and 2.45. The final code did 2.46 and 1.63 on three.

**What it misses.** Nothing was run on 32 cores. On this busy machine one goroutine would bound an audit to 8 or 9 million a second, and a third of its time is cache misses.
That goroutine also writes the exports and adds up net positions. An audit of validators still reads from one at a time.
