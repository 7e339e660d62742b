# Cheaper transfers

Date: 2027-01-04. Commit: 986e24a. Status: current.

*Messages are now [hashed side by side](hashing-side-by-side.md), with kernels of our own.*

The p99 wait is set by validators contending for CPU in bursts, so every nanosecond of a transfer counts. In a profile of 120
validators at 200,000 transfers/s, `ledger.State.Apply` took 23% of a validator (9.5% in loading balances ahead of execution,
and about 4% in waiting for them *again* when executing), decoding 7.5% and allocation 4%. No byte, hash or outcome could change.

The result is modest: execution costs a tenth to a third less, and decoding about the same.

## Before and after

    go test ./internal/protocol/chain -run '^$' -bench Transfer -cpu 1 -benchtime 20x

Medians of three runs, old and new side by side, on a 32-core AMD EPYC that was busy with other work (load average over 100).
The signatures' code did not change, so their column shows the noise. This benchmark has no huge pages.

| In a bundle | Decode, ns | Execute, ns | Signatures, ns |
|---|---|---|---|
| 16 | 86 → 83 | 499 → 369 | 857 → 796 |
| 160 | 58 → 51 | 181 → 156 | 111 → 104 |
| 2,000 | 56 → 49 | 193 → 119 | 18 → 16 |

A throwaway variant timed `Apply` alone, with huge pages as a validator has them, and 15 copies at once to keep the caches cold.
Each figure is the mean of 15 processes' fourth-fastest block out of 60. Decoding differed by under 4% there.

| In a bundle | Old | New | New, with whole books in huge pages |
|---|---|---|---|
| 160 | 114 ns | 106 ns | 103 ns |
| 2,000 | 102 ns | 84 ns | 72 ns |

The effect on the wait of a whole network was not measured apart.

## Options

Figures are for a transfer in bundles of 160, from such throwaway variants. Compare them only within a row.

| Option | Measured | Kept |
|---|---|---|
| A prefetch instruction while reading, 16 entries ahead of execution | 119 → 196 ns; without huge pages 214 → 463. No better at 8 or 64 ahead | No |
| Gather the addresses first, then load them in a loop that does nothing else, 64 entries at a time | 116 → 102 ns; 122 at 16 entries, 100 at 256 | Yes |
| The same loop with prefetch instructions, in assembly | 98 ns against 102 | No: too little for two assembly files |
| Widen the advice for huge pages to their boundaries | 1,024 → 1,150 MiB in huge pages; the books are 1,144 MiB | Yes |
| `canon.SumOf` reuses its buffer; a tree's nodes and a payload's runs are allocated once | 1 to 3 ns, near the noise. It saves allocations for each bundle, which matter more in short ones | Yes |
| Read two varints from one word, without branches | Reading 12 → 17 ns | No |
| A scan in `SplitRuns` that only measures transfers | 14 → 11 ns | No: a second parser of the format, for 1% |
| Code integers without copying through an array | Nothing measurable | No |

## Wrong guesses

- **That prefetching would hide the misses behind other work.** It was the main idea, and it made execution far slower. The likely
  reason is that a miss is mostly a walk of nested page tables, and that the prefetch holds up the instructions behind it while
  that lasts. This was not confirmed with counters. What helps is the opposite: misses packed as closely as possible.
- **That varints were slow because of their branches.** Those are mostly predicted, and the arithmetic that replaces them is a longer chain.
- **That the balances all had huge pages.** A book of 20 MB starts anywhere, so a tenth of it lay outside them.
- **That the tests covered long bundles.** A wrong index for rejections beyond the 64th entry passed the ledger's tests. One now catches it.

## What is left

SHA-256 is 7% of a validator: each transfer is hashed in its run, and again in its payee's credits. Hashing several messages at once
could save perhaps half of that. It was not tried: the libraries that we know of either take only 64-byte messages or need goroutines,
which the pure packages may not have, and we do not want hash code of our own.

The first account opened in a book used to move its balances to a larger array. A book now starts with room for one more account
in 64, which is 19 MB for 150 million. Beyond that it still moves, and nobody asks for huge pages again until the next start.
