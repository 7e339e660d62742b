# One pace for catching up, set by what the machine can spare

Date: 2027-01-05. Commit: 58b8106. Status: superseded by [one-budget](one-budget.md).

**The problem.** A quarter of the fleet must be able to fetch 40 GB while the log keeps its rate. That had never been run: 40 GB had been fetched only
beside an idle log, and the fleet's wipes had only replayed blocks. On real machines, beside 200,000 transfers a second, profiles came at 20 MB/s, where a plain copy
ran at 80 to 244. The machines were two thirds idle. The pace was a function of the log's rate, fitted to four validators on two cores, and the validator's
replay had a second one of its own, a constant. [The results](past-runs.md#catching-up) have every run.

## The pace

| Option | Profiles on a machine of their own | Verdict |
|---|---|---|
| As it was: 18 MiB/s beside that log | 20 MB/s | 35 minutes for the whole state |
| A setting for the operator | Not built | The default would still be wrong for one kind of machine or the other |
| Follow the log's wait | Not built | A validator that restores sees no blocks, and a lying leader has a say in the wait |
| Rise while the machine is under half busy | 32 to 49 MB/s; one 135 | The machines sat at exactly half. Old blocks took a share of it |
| **Under three quarters; half if it has neighbours; profiles before old blocks** | **95 to 208 MB/s** | Chosen |

The old pace stays as an allowance, so nothing is fetched more slowly than that, and the simulator, which has no machine to measure, has only that. The replay now asks
the same pacer. *Busy* is the highest of three shares: of the processors that the process may use, of its own threads, and all if its container has met its quota. A validator with fewer threads
than its machine has cores is taken to have neighbours. No peer can raise the pace beyond the allowance, and a source still holds each key to its quota.

What is left is the processor. A byte of profile costs a slow machine about 10 ns with its tunnel. Nearly half of the validator's own part is SHA-256, which the format fixes.

## Even requests

With four validators on each machine, the old code collapsed 45 s after the wipe, when all were voting again: a p99 of 33 s. One committee failed to commit, the seal
changed its view, and the backlog did not drain for a minute. Those that were fetching had been late for slots all along. The meter was charged when an answer came, so after each rest a
whole window left together, and one thread then checked 12 MB of profiles, or two answers of up to 4 MB of blocks, at once. Now a request is charged when it leaves, and beside a busy log
old blocks come one at a time.

The next run did not collapse. That is one run against one, and the fetchers' late slots only fell from 392 to 222 in 14 s, against 19 for the other 90 validators. We did not find
the cause of the rest. So **fetching still takes slack from a crowded fleet**, and a log that does not drain its backlog is a defect of its own.

## Three fetchers stay

| Fetcher | Why it is not the others |
|---|---|
| `catchup`: checkpoints, profiles and old blocks | Many pieces, in any order, from the whole fleet, and while no validator runs |
| `blocksync`: the next block | One request at a time, for a height that may not exist yet. Most of it decides when to ask, and an empty answer is news |
| `spread`: a batch, by digest | Tens of milliseconds, among neighbours, and with no answer from one that lacks it |

Long replays could move to the first, but `blocksync` would still need all its code for short ones. The meter did move into the first, from three places around it.

## Wrong guesses

- **That the old pace was safe for crowded machines, being slow.** Its mean was. Its bursts had never been looked at.
- **That checking profiles would have waste to remove.** A profile of the process showed hashing, TLS and writing, and little else.

Not done: the pace does not watch the link or the disk's delay, beyond the window of requests, the disk's backlog and the validator's own lag. No run had a slow link.
