# The limit of a start

Date: 2027-01-10. Commit: 2cb60870. Status: current.

**Problem.** After [a blackout](bugs/bug-888-a-slow-return-from-a-blackout.md), four validators on two cores loaded for 19 s, and first receipts are due after 12. How much of that is waste?

Two folders of 150 million accounts came from real networks of four, whose bundles are larger than a fleet's. One has 33.7 million transfers in 834 MB, and no checkpoint. The other has 35.2 million in 932 MB, and most of its first scan.
All figures are from a busy Xeon, with a cold page cache. Its memory was cheap to touch, which the cluster's is not.

## Where the time goes

| Part of the first folder's start | Processor seconds, before | The least that it could take |
|---|---|---|
| The first touch of 1.2 GB, and filling it | 0.25 | The same: a bare loop took 0.33. The cluster's kernels took about 3.5 in all |
| Reading the log: the rest of the kernel, buffers and checksums | 0.75 | 0.1, for one copy and the checksums |
| Parsing the entries | 0.8 | Not measured |
| Adding 67 million changes | 1.3 | 0.6: a bare loop took 9 ns for each |
| Checking every balance | 0.3 | 0.13, for one pass |
| Opening, executing what follows the bookmark, touching the heap | 0.6 | |
| All | 4.0 | Over 1.2 |

A start hashes next to nothing: only the blocks after its bookmark.

**The target is below that limit on the cluster.** First receipts came 3.4 s after a quorum had loaded. That leaves 8.6 s, or 4.3 s of a processor for each validator. The kernel takes 3.5 of them, and one pass over the balances and the bare additions of 42 million transfers take the rest.

## What was tried

| Change | Gain by itself | Verdict |
|---|---|---|
| The check adds up four streams side by side, in registers | 0.31 s becomes 0.13 | Kept |
| No branch on whether a chunk's copy has a change already | 1.37 s becomes 1.0 where half of them do, with made-up heights; part of that was the machine. Nothing without a scan | Kept |
| Prefetching each 8 or 32 balances while the next entries are parsed | About 0.1 s, within the noise | Dropped |
| The same, with changes handed over in lists | No more. The prefetches themselves wait, probably for the page tables | Dropped: [the patch](the-limit-of-a-start.patch) |
| Sorting 1 to 16 million changes into 72 to 573 regions first | None: in a bare loop they took 20 ns each, against 9 | Not built |
| A second parser, which trusts the bytes | Perhaps 0.7 s, by counting instructions | Not built: the log has one parser, and this would not meet the target |

The wrong guess was that the misses could hide behind the parsing.

## Result

Four copies started together on two cores, old and new in turn.

| Folder | The last has loaded, s: before | After | Processor seconds of each: before | After |
|---|---|---|---|---|
| No checkpoint | 6.6, 7.7, 7.8 | 6.6, 6.6, 7.2 | 3.2, 3.5, 3.9 | 3.3, 3.2, 3.6 |
| A scan under way | 7.8, 8.1, 7.9 | 7.6, 7.2, 7.9 | 3.8, 4.0, 3.9 | 3.7, 3.6, 3.9 |

That is about 5%, which is near the noise, and it has not run on a cluster. Nothing is checked less, and nothing is stored otherwise.

**What stands in the way** is the first touch, and then the length of the log. At 200,000 transfers a second, each epoch of it costs a start on half a core about 2 s.
At that cost the target has room for one at most, and a start can add up four or more. Copying the balances more often [would tax every second](quick-starts.md).
