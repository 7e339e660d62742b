# Reads that cannot be forged

Date: 2027-01-04. Commit: 09edb77. Status: current.

## The problem

A balance, a profile or "unknown account" was believed when f+1 members of one committee agreed. The log survives a captured
committee, so reads were weaker than everything else: ten liars of 960 could forge them. A trial on real processes paused eleven
honest members for 0.4 s, and 7 of 12 gateways believed the liars. They stayed fooled, because a reader kept to whoever had agreed.

The simulator had hidden this, since it excused a wrong balance whenever a committee had too many liars. Without that excuse,
10 of 300 seeds of `captured` failed. The waiting reads were also one queue of 1,024 for all processors, which
one of them could fill.

## The options

| Option | Cost | Verdict |
|---|---|---|
| Ask 320 of the fleet | 32 times the messages | No |
| A Merkle tree over all balances, under each header | Every validator hashes two paths for every transfer, read or not | No: not tried, since it taxes the main job |
| Sum the processor's own stream from genesis | Needs all history, which only archives have, or a stored copy that must itself be proved | No |
| **The latest sealed checkpoint, plus the processor's own stream** | Eight bytes an account at the client; past updates at each start | Chosen |

The last needs no new format and nothing on the client's disk. A header names the checkpoint's manifest, which names each chunk of
balances and each page of profiles. Each update proves that it holds all of a processor's debits and credits. Validators keep the
blocks since their checkpoint in any case, so pruning does not matter. The price is that a processor reads only its own accounts,
which is all that it should see anyway. `GetBalances`, `GetProfile`, `--trust` and the validator's queue of reads are gone.

## Details that took thought

- **Past updates are fetched beside the live stream.** Rewinding the stream would have stopped payments until reads were ready.
  Each request overlaps the one before by a block, so that every answer proves itself and four can be on their way at once.
- **A library client pays nothing until its first read.** Only then does it ask for credits. A gateway starts at once.
- **A local answer can be old.** Validators used to refuse a height that was 16 blocks back; a mirror that has been paused or cut off
  would answer for ever. So after 2.4 s without a block, a read waits for a fresh nonce. That alone stopped all reads while the log
  was stalled, so a source's word that it has no later block will do as well. A liar can use that for an old answer, which states its
  position, but not for a false one. The first attempt waited for the next new source to say so, and a read took 1.6 s; it now asks.
  [That exception has since gone](current-gateways.md).
- **The console** reads any account as an auditor. It takes the one chunk and follows updates for a second, so on a busy log it shows
  a position that may be minutes old.

## Measurements

One committee of 30 on one crowded machine (load 44 to 71 on 32 cores), an idle log, one gateway, ten seconds for each row, old and new
in turn, twice. Profiles had the full 256 bytes and were read at random from 64 pages, of which the client keeps 16.

| | Old | New |
|---|---|---|
| No reads: validators' cores | 0.31, 0.27 | 0.28, 0.29 |
| 500 balances/s: p50 in ms | 1.23, 1.49 | 0.41, 0.43 |
| p99 | 8.4, 12.0 | 3.6, 1.1 |
| validators' cores | 1.44, 1.15 | 0.30, 0.29 |
| 50 profiles/s: p50 in ms | 7.4, 8.5 | 5.9, 5.5 |
| p99 | 20, 22 | **24, 57** |
| validators' cores | 1.27, 1.23 | 0.39, 0.43 |

Two things are worse.

- **A profile costs its whole page**, up to a megabyte, where it cost ten small answers. Validators work less, since each of the ten read
  the whole page from disk too. But the p99 rose, and between regions a page that is not kept will take several round trips. Proving one
  profile more cheaply needs a tree over each page, and so another format.
- **The first read after a start waits for the mirror.** A gateway with 2.5 million accounts, restarted under 100,000 transfers/s on
  1 × 7 with about a minute of log since its checkpoint began, was ready for payments after 0.48 s and gave its first balance after
  1.47 s (one run; 0.56 s and 1.99 s in another, with the present core). Validators read each of those blocks once for it. With the default epochs the log since can be six minutes long.

## What shows that it holds

In the simulator's `forged-reads`, up to a third of the fleet forge manifests, chunks, pages and updates that agree with each other,
while the client keeps crashing. 1,000 seeds pass, as do 1,000 of `captured` with no excuse. Planted bugs that take a manifest, a chunk,
a page, or past or live credits on trust are each caught by seeds (`internal/lab/sim/testdata/planted`).
