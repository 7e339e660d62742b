# One log on disk, and telling a torn tail from rot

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

    go test ./internal/store -run '^$' -bench Vote -benchtime 300x

| A 40 KB batch and a vote, appended and synced | p50 | p99 | Profiles written meanwhile |
|---|---|---|---|
| Alone, with space preallocated 4 MB ahead | 0.98 ms | 6.3 ms | |
| Alone, without | 0.95 ms | 3.6 ms | |
| Beside a backfill that syncs every 4 MB (chosen) | 0.95 ms | 5.8 ms | 1,045 MB/s |
| Beside one that syncs only every 256 MB | 1.10 ms | 54 ms | 1,644 MB/s |

We expected preallocation to help. It did not, so it is gone; these are single runs, and the gap in p99 is probably noise.
Writing zeros first might spare the file system its own commit, but doubles the bytes, and has not been measured. Small syncs in
the background cost a third of its speed, and are what keeps votes quick.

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

## Left undone

The old log is read back once after each start, at 4 MiB/s, and otherwise only when someone asks for it; a large archive needs
a scrub that keeps up. A checkpoint that rots while the validator runs is not repaired, only replaced by the next.
