# A tight quorum waits for its slowest, and all wait for the leader

Date: 2027-01-08. Commit: 988623d. Status: current.

*History is [coded by default](coded-history.md#the-default) now, and testimonies have [a model and a liar](seeds-that-passed-by-luck.md).*

## The problem

With 288 of 960 gone, a seal needs 95% of those that are left, and a committee all of them. The cost model gave a death a third of its real cost, so we traced
every message on 240 machines. [The table of faults](past-runs.md#before-credit) has the outcome.

| What the traces showed | What changed |
|---|---|
| After a slow height, voters executed 15 rounds at once, which made the next one slow | They execute ahead by the present time. Empty batches replace passes under load |
| A leader beside three voters on a slow machine left votes unread for 350 ms | It has the processor first, and checks certificates four at a time |
| Hundreds of the thawed dialled that leader for batches | It is asked last, or over a connection that exists |
| Live batches for the thawed were over half of a thaw's cost. A replay hashed each block three times | `Presence.Far` and `chain.Adopt` |
| A start connected every pair, so a death closed 190,000 connections | Testimonies: 94 connections each and not 940, and 2.7 s to resume and not 9 |
| First touches of fresh memory took over 20% of the CPU in a backlog | The heap stays within what was touched, and the log is written in pieces |
| One pause of a machine stretched its deadlines for seconds. A new leader never heard of passes | Only a repeated pause is lag. Passes are repeated |

## What each gains

Only ranks and coding were measured apart. **The rest were measured together,** so some may gain nothing. Each figure is one run, on one set of machines: the p99 of the worst 10 s, in seconds.

| | Freeze | Thaw | Die | Restart | Voting 30 s after the thaw |
|---|---|---|---|---|---|
| 38d1013 | 1.2 | 3.5 | 2.9 | 2.8 | 722 |
| All but ranks | 1.3 | 2.4 | 1.6 | 1.2 | 959 |
| With ranks | 1.1, 1.1, 1.3 | 1.1, 1.5, 1.4 | 1.8, 1.7 | 1.0, 1.2 | 960, 955, 958 |
| With coded history, no ranks | 3.1 | 7.5 | 2.4 | 5.6 | 951 |
| With both | 2.6, 1.6 | 3.4, 2.7 | 1.9 | 3.1 | 949 |

So history is not coded by default. Coding added 0.025 core and 150 MiB, just when nothing was spare. All but one of its runs came first, on cold memory, which overstates that.
The earlier trial of a low priority was probably void: each validator has an autogroup, within which `nice` does nothing.

## What failed

| Trial | Result |
|---|---|
| Waves of 2 | No better: healthy 803 ms, a wipe 5.5 s |
| A flight of 36, or a span of 1.4 s ([patch](a-tight-quorum.patch)) | Worse, with a bug in the thaw; within the noise. One restart with that span cost 3.6 s |
| A replay that yields to slow heights (in 38d1013) | It keeps the quorum tight for longer. It is deleted |
| [Sorted changes](smaller-starts.md), for a quicker start | 11.6% of the CPU, and a healthy p99 over 1 s |
| Counting empty batches in the pace | Full ones were fenced on narrow uplinks. That was mended after 988623d, and is not measured at 960 |
| A replay three to five times as fast beside brisk heights, in the model | The last is 10.6 s behind, against 8.9 at twice and 11 at 1.5 times |

Four runs lost a machine, so some committees had ten faults. A freeze then cost up to 5.1 s, and deaths 7.4 s.

## What is left

- Certificates are still a third of the leader's work. Successors are not chosen for their speed.
- A dead leader is noticed after 550 ms, and the next header has 18 rounds.
- Testimonies got their model and their liars [later](seeds-that-passed-by-luck.md).
- An [independent check](restarts-in-a-wide-fleet.md) saw longer waits across two blackouts once ranks were in. It was one run of each.
