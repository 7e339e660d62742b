# Starting again in seconds, and within the same memory

Date: 2027-01-04. Commit: 185f48c. Status: current.

**Problem.** After a real loss of power, 100 s into a log of 190,000 transfers a second, the fleet gave no receipt for 68 s,
and on 239 of 240 machines the kernel killed a validator for memory. There were two causes.

- The collector was paced only once the state was loaded. Until then Go's default let a heap of 1.2 GB double.
- A start executed every block since the last checkpoint again, with its signatures, Merkle trees and running hashes. Just
  before a checkpoint is complete, that is 300 s of log, and four validators share two cores to do it.

The aim is receipts within 20 s of the restart, and 1.8 GiB for 150 million accounts in every phase.

## Options

| Option | Cost | Verdict |
|---|---|---|
| Execute again, but skip the signatures | They are about a tenth of it | Not enough |
| Copy all balances to disk every minute | 20 MB/s more for each validator, always: three times the log | Not built: it taxes every second for a rare event |
| A second, compact log of changes | About a third more bytes written, and work for each transfer | Not built, for the same reason |
| Keep the balances in a mapped file | Every page is dirty all the time, and after a crash none is of a known height | Not built |
| Save all state *but* the balances often, and add up the log's recorded changes | 230 KB every million entries | **Chosen** |

That saved state is a *bookmark* (`chain/bookmark.go`). One is written at each million entries, each epoch and each checkpoint,
once the blocks, chunks and profiles before it are durable. A start takes the newest copy of every chunk, also from a scan
that never finished, adds the changes that came after each copy, and executes only what follows the bookmark.

**What is trusted.** The store's checksums, as for votes: the store now decodes its own bundles without hashing them
again, which also makes old blocks cheaper to serve. The blocks must link up to the bookmark's header, and 512 balances of
each book must be those that execution gave. That sample is there for a fault in the adding, or a mixed-up folder; it would
not notice one wrong balance. The next checkpoint's root would, and the validator would stop. If anything is missing or
differs, the start logs a warning and goes the old way, which repairs what it can.

**Open holds** are part of a bookmark. From 65,536 of them on, it has only their positions: see [891](bugs/bug-891-a-flood-holds-up-its-payee.md).

## Results

Four validators with 150 million accounts, killed after 290 s at 200,000/s, with a scan nearly complete. They were then started
together on two cores, with their files out of the page cache. The time is that of the last to finish loading.

| Machine | Code | Seconds | CPU seconds each | Peak MiB |
|---|---|---|---|---|
| Xeon, busy with other work | Before | 75 | 34 to 40 | 2,435 to 2,489 |
| The same | Bookmarks, two runs (the second under `perf`) | 16, 20 | 7 to 9 | 1,391 to 1,396 |
| EPYC, quiet | With `Result.Changes` too, three runs | 9.2, 8.8, 9.6 | 4.3 to 5.0 | 1,387 to 1,390 |

One whole blackout was run on the busy Xeon, before `Result.Changes`, with the load going on and the machines off for 5 s. The gap in receipts
was 28 s, so **about 22 s from the restart: a miss there**. Loading took 18 s of it, and the wait before resuming 2 s. No answer was lost or wrong.
The peaks were 1,457 MiB before, 1,511 when loaded, 1,601 in the backlog, and 1,537 for a validator that was then wiped and restored a checkpoint.
None of this has run on the fleet.

    go test -tags long ./test/e2e -run FullSize -v

That test restarts four such validators after 20 million transfers. They took 2,272 to 2,274 MiB before, and 1,438 to 1,479 now.

A validator that casts no votes used to sync every 16 MiB, which is 2.5 s of log. It now syncs at its first write after
250 ms or 4 MiB. The store's queue for the background was halved, to 128 MiB.

## Wrong guesses, and what is left

- **That the log would be most of what remains.** On the Xeon, 37% of the CPU went to the first touch of the balances. Its host takes
  free memory back from the guest, and 1,200 MiB then costs 3.2 s to touch, against 0.3 s straight after another program has used it.
  With only 160 s of log, loading still took 16 s there.
- Reading is about a seventh of it. Direct reads might halve that, and were not built.
- A start reads 2.5 GB, so four on one disk need 500 MB/s to keep within 20 s. Checkpoints every two epochs would halve the log's part.
- The bounds of all queues together are more than the margin of 560 MiB. They have not been seen full at once.
