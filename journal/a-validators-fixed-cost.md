# What a validator spends besides execution

Date: 2027-01-10. Commit: c541d35. Status: current.

**Problem.** One of 960 validators took 0.25 core at 200,000 transfers a second at 537f0ad, and the target is 0.17. The targets for a payment are 320 ns for a transfer and 700 for an accepted hold.
**All three are still missed.** The changes here take about 7% off a whole validator. Nothing was run on 960.

## Where it went

These are shares of a profile of five of those 960, in CPU-ms a second.

| Execution | Ed25519 | BLS checks | Coding | Reading and decoding | Write-ahead log | All else |
|---|---|---|---|---|---|---|
| 95 | 38 | 26 | 23 | 16 | 13 | 47 |

[Coding](coding-once.md) and [execution](executing-from-rows.md) had been worked on since. Of Ed25519, [the tables](tables-for-frequent-keys.md) had only 10: the library took 20, and building tables the other 8.
Sixty writers needed a quarter of a minute to earn theirs. A committee's leader signs 150 proposals in an epoch, so its table hardly paid for itself.

## Measuring

One build varies by a third from run to run on a busy machine. So two builds ran in one network of twelve validators, six each, on the same three cores, while `perf` sampled both for 15 s.
Time was slowed fivefold, there were 30 million accounts, and AVX-512 was off. Leaders fall unevenly between the halves, so only work that every validator does can be compared.
`perf` makes each switch of threads dearer, and so overstates the monitor's cost.

## What changed, and what each gained

Figures are CPU-ms a second, scaled back to full speed. Each is one run, or two with the halves swapped.

| Change | Measured by | Before | After |
|---|---|---|---|
| A key gets a narrow table after 4 signatures, and a wide one after 512. Tables are built with their own arithmetic | Ed25519, at 200,000 a second | 36, 37 | 19, 22 |
| The memory for garbage is on huge pages | Allocation, in the same runs, with a gain of about 1 from the row above | 14.6, 14.5 | 10.8, 12.2 |
| The loop yields by raw system calls, which do not wake Go's monitor thread | The monitor and the yield, at a million | 31 | 24 |
| Roots are worked out in place, and payloads are hashed as they are checked | Decoding bundles, at a million; allocation | 42; 24 | 37; 18 |
| A bundle's resolutions are coded in one piece | That, in ns for each hold | 25 | 12 |
| A checkpoint is completed without reading back the chunks that were just written | CPU-ms for each checkpoint of 960 chunks | 37 | None, by a test that counts the reads |

The first row covers the second to the fifth second of a load at full speed, so it shows a load that has just begun, or new leaders. Writers that have had wide tables for long gain nothing.
A narrow table takes 0.3 ms to build and 11 µs to use, a wide one 1.1 ms and 9 µs, and the library 17 µs in a batch or 30 alone.

The last row matters for its timing. All validators end a checkpoint at one height, and each then made 4,600 reads from its disk, beside the syncs that votes wait for. The patrol still reads every chunk within minutes.

`StepsOf`, which an update from an old block needs, now works from rows too. It was not timed by itself.

**The price of raw calls** is that a goroutine which computes for long without a system call may be preempted later: when the next timer is due, and not after 10 ms. Every write to the log still wakes the monitor.

## A whole validator

`tidewater bench cost --periods 1` ran for transfers and for holds at once, on six cores each, without AVX-512. The commits took turns on a 32-core AMD EPYC. No answer was missing or wrong, and no run was audited.
The cores waited from 3 to 71 s a run for their host, so all figures are higher than [on a quiet one](executing-from-rows.md#a-whole-validator).

| | 1ae6c11 | With the changes |
|---|---|---|
| Transfer, ns | 415, 433, 449 | 452, 376, 407 |
| Accepted hold, ns | 1,616, 1,549, 1,444 | 1,427, 1,275, 1,374 |
| A validator's mean cores, under transfers | 0.134, 0.141, 0.137 | 0.128, 0.132, 0.125 |
| Under holds | 0.124, 0.132, 0.127 | 0.117, 0.124, 0.114 |

The gain for a transfer is within the noise. Taking each measured gain off the fleet's profile leaves about 0.19 to 0.20 core, which is an estimate.

## What is left

A transfer's marginal profile is flat. Of about 340 ns, SHA-256 has 80, parsing twice 28, TLS 26, the rules 20, cache misses 26, writing leaves 19, and the log's write 13. Nothing else is over 12 but the monitor thread.
A hold has 210 ns of SHA-256, and no other line over 50. So only [a new format](one-leaf-for-all.md) or fewer BLS checks would take a large step.

## What failed, or was not built

- **Hashing a checkpoint's chunks in pairs** took 6.2 ms a second to about 5, since each chunk must first be copied. [The patch](a-validators-fixed-cost.patch) has it.
- **Parsing once** would save the 11 ns of the check on arrival, and must keep at least each entry's end. By the profile, the memory for that takes back about half.
- **Relaying the frame that came,** in place of encoding it again, would save 2 ns. **Another table of holds** could save part of 40 ns in 1,000.
- **More slack for the monitor's timer** saves CPU, but on one thread the loop waits for the monitor whenever a sync begins.
- **A wrong guess:** that copies in the mesh and the write-ahead log were large. All of them together are about 10 ns.

## Execution against 537f0ad

Before these changes, a model that had not written [the rows](executing-from-rows.md) ran them beside a copy of 537f0ad's packages, under protocols 3 to 5. It found no difference.

- 28 million random entries of every kind that a bundle could then carry gave the same results, leaves, credits, books, holds, lapses and balances. Eleven million of them ran under `purego`.
  They had chains across strides, memos, full quotas and amounts near overflow. Rotations and amendments were all invalid ones.
- The new code alone also executed, and took back, other bundles between those. It ran in the pipeline half of the time, and again from digests.
- Three million payloads, most of them damaged, and 1.2 million from the fuzzer were refused or read alike.

All but the fuzzer and `purego` ran again after the changes.

Then two validators of each program ran under protocol 5. They carried 30,000 instant payments with claims and memos, and 200,000 holds with terms and receipts. Meanwhile one was killed, and one of each program was wiped.
Every answer agreed with an audit, and 537f0ad's own audit accepted all four logs.

**One thing was seen and not mended.** On three cores, after ten million transfers and a restart of all four validators, sixty new clients were still connecting after 150 s, and once after ten minutes. It was the same before these changes.
A validator then spent 0.08 core on updates from its disk, which is about its [least budget](one-budget.md). It reads and proves each block again for each client, and the log grew by twenty blocks a second meanwhile. Whether that is the whole cause is not known.
