# One log on disk, and telling a torn tail from rot

Date: 2027-01-04. Commit: 7f41e64. Status: current.

**The problem.** Every vote waits for an fsync, and at peak a validator writes 6.4 MB of log a second, perhaps beside three
others on one device. After a restart it must also know whether it can trust its journal. Trusting one that has lost a
vote can fork the ledger. Distrusting one that was only torn is no better: after a blackout that is every validator, and
the ledger stays stopped until people step in.

Figures are from one 32-core machine with ext4, busy with other work (load average about 150).

## What goes where

| Option | Bytes written for a batch | Syncs for a vote | Verdict |
|---|---|---|---|
| A journal, and a separate file of blocks | 2× | 1, but the two files must be kept in order | Not built |
| Everything in Pebble | 2× or more: its log, its tables, compaction | 1 | Not built: it cannot say which key a bad record held |
| One segmented log, where a block points at the batches before it | 1× | 1 | Chosen |

`TestBatchIsWrittenOnce` holds a block and its batches to their encoding plus 1 KB. The price is that each new segment
repeats the few unsealed batches, and that reading a block takes one read for each slot.

Fetched blocks first went into the same segments on paper. Then each vote would have synced them too, so they have a
series of their own, in the same format.

## Torn or rotten

A bad frame with a good one after it proves nothing, because a disk may keep any part of what was not synced. So each frame
records how much of its segment had been synced when it was written, and an empty frame follows each sync. A bad frame below
the highest such figure is rot; one above it is a torn tail. That empty frame is not synced itself, which would double the
cost of a vote. What remains undetectable is damage that takes the whole end of the file. That is an old disk, and the rule
for rejoining deals with it.

A frame's header has its own checksum, so a bad body still says what it was. Only a frame that may have been a vote costs the
Floor. Under load nearly all bytes are batches, and losing one of those only makes a hole.

A segment is never reopened for writing. Each start copies what is live into a new one, so nothing is ever appended after a
tear, and the verdict on the old one is recorded by whether the new one begins with a Floor.

## What a vote waits for

    go test ./internal/runtime/store -run '^$' -bench Vote -benchtime 300x

| A 40 KB batch and a vote, appended and synced | p50 | p99 | Profiles written meanwhile |
|---|---|---|---|
| Alone, with space preallocated 4 MB ahead | 0.98 ms | 6.3 ms | |
| Alone, without | 0.95 ms | 3.6 ms | |
| Beside a backfill that syncs every 4 MB (chosen) | 0.95 ms | 5.8 ms | 1,045 MB/s |
| Beside one that syncs only every 256 MB | 1.10 ms | 54 ms | 1,644 MB/s |

We expected preallocation to help. It did not, so it is gone; these are single runs, and the gap in p99 is probably noise.
Writing zeros first might spare the file system its own commit, but doubles the bytes, and has not been measured. Small syncs in
the background cost a third of its speed, and are what keeps votes quick.

## 120 validators on one disk

At 200,000 transfers a second the p99 was 880 to 1,150 ms on the disk, and about 590 in memory. So we looked for a cheaper way
to write. **We found none worth its code, and the store is as it was.** The machine was virtual: ext4 without a journal, on
one virtio queue. None of the trial code was kept.

First a model: 120 processes, each appending 1 MB and syncing four times in a round of 200 ms, for 15 rounds. The times are
the sum of a round's four waits, as a range over two to four runs.

| Way of writing | p50, ms | p99, ms | Kernel, cores |
|---|---|---|---|
| Through the page cache, with fdatasync (kept) | 40–66 | 76–106 | 1.3–2.1 |
| With fsync | 37–64 | 63–91 | 1.5 |
| Into preallocated space | 40–59 | 67–80 | 1.2–1.5 |
| O_DIRECT, from a huge page | 49–64 | 60–74 | 0.6–1.1 |
| The same, into preallocated space | 45–58 | 58–68 | 0.6–1.0 |
| O_DIRECT with O_DSYNC | 61–63 | 72–79 | 0.6–1.1 |
| Other committees' batches held back until the seal's vote | 55–62 | 88–98 | 1.8–2.6 |
| Those batches written in the background, and never awaited (a weaker promise) | 23–29 | 38–45 | 0.9–1.8 |

In an earlier series of single runs, with the machine slower, the kept way had a p50 of 89 ms. Starting writeback early gave
94, leaving out the empty frame 81, and O_DIRECT from small pages 103. Overwriting blocks that had been written before gave
48, but there are none until the log is pruned. **Votes without batches gave 4.5.** So a vote waits for the 120 MB that the
one device must take each round, and no system call makes them fewer.

Then the validators themselves, in alternating runs. The direct writer was a prototype that flatters the idea: it had
preallocation, and wrote neither a block nor the empty frame before the next sync.

    scripts/measure.py --committees 4 --committee-size 30 --processors 60 --accounts 15000000 --rate 200000 --duration 15

| | p99 of a transfer, ms | Mean sync, ms | Mean append, ms | Kernel, cores of 32 |
|---|---|---|---|---|
| Page cache | 374, 385, 2,378 | 5.2, 4.7, 4.5 | 0.15, 0.18, 0.56 | 2.1, 2.7, 2.2 |
| O_DIRECT | 374, 377, 414 | 4.3, 4.7, 6.0 | 0.06, 0.06, 0.09 | 1.8, 1.8, 2.2 |

The 2,378 was one stall of a few seconds, in which a third of the machine's processor time went unaccounted for. Syncs were no
slower in that run, but appends were; we did not find the cause. O_DIRECT saves perhaps half a core in 32. It would need a second
way of writing, which the crash tests' file system cannot exercise, and would send readers of recent blocks to the device.

Twenty minutes earlier, on a busier machine and before signatures and execution were made cheaper, the page cache had given
700, 1,423 and 11,239 ms, and O_DIRECT 1,269, 1,732 and 3,922. The slow runs were those with few idle cores. Against such
noise we also switched ways inside one run, every second or two:

| At 170,000 a second | Page cache | Early writeback | O_DIRECT | O_DIRECT, early |
|---|---|---|---|---|
| A vote's wait, mean and p99, ms | 8.3, 49 | 8.8, 55 | 8.3, 50 | 8.9, 55 |

| At 150,000 a second, votes wait for | All before them (kept) | Own batches; the seal's vote for all | Own batches only | Nothing |
|---|---|---|---|---|
| From a round's due time to its seal, median of 21–26, ms | 193 | 229 | 197 | 174 |

The middle two wrote their own batches twice and read a little back, which counts against them. The last is unsafe, and bounds
what any change of protocol could win at that load: about 20 ms. In an earlier try at 170,000, which ended in a collapse with
some syncs near a second, the four were 273, 327, 276 and 129.

Wrong guesses: that fresh pages for the cache were the cost (4% of the processors in the worst profile, and appends are
usually a sixteenth of the time spent in the journal); that dropping old pages delays votes (0.6 ms, once in 22 syncs); and that a
committee's vote should not wait for other committees' batches (the seal's vote then waits for them all at once).
Fresh pages did [later](bursts.md#what-was-changed) prove to cost something in a load's first seconds. The cache now keeps an eighth as much of the log, and so drops pages more often.

## What the crash tests found

They cut the power before every write (about 500 points, and as many again inside recovery), fail each write, and flip bits in
every file. At first they only asked that the state came back right. It did, but that hid a bug, because falling back to an
older checkpoint also gives the right state. Two stricter checks were added: a crash must cause no report of damage, and
what a start has seen must survive power loss straight after. They found three missing directory syncs:

- A manifest could outlive the name of its file of chunks.
- A deleted manifest could come back.
- A start trusted a name that a killed process had not synced.

Earlier they had found that profiles can outlive the block that opened them, which made their whole page unreadable until
the block came again.

Eight bugs were planted by hand, mostly dropped syncs. Six were caught at once; the other two are why
`TestPowerLossAfterARestart` exists, and it catches both.

`TestAnOlderFormatIsRefusedAndLeftAlone` was changed after failing with the race detector on (13dea14). In such builds Pebble's file system in memory spoils the
buffer that it is given, which was also the test's expected value, so the test now passes a copy. A second reader confirmed that in Pebble's source, and found
the test as strict.

## Without Pebble

The store first reached its files through Pebble's `vfs`, for the sake of that package's tests of lost power. That linked 12 of the program's 38 modules,
a reporter of crashes among them, and 3.2 of its 34.4 MB. It now has an interface of its own, `internal/runtime/disk`, with just the calls that it makes.
The tests still run on Pebble's file systems, through `internal/lab/testdisk`. The price is that those tests no longer share the few lines that call the kernel.

## Left undone

The old log is read back once after each start, and otherwise only when someone asks for it. [D1b](bugs/bug-d1b-complete-before-reading.md) has the pace, and what waits for it.
A checkpoint that rots while the validator runs is not repaired, only replaced by the next.
