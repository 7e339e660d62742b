# 116: one slow mender made all of them slow, and a restoration asked too few sources

Date: 2027-01-10. Commit: 20c686d4. Status: current.

**Found by** a model that read the counters of 240 real validators on 60 two-core machines, at 162,000 transfers a second. Of those, 54 were wiped and 72 lied. It was one run.

| Seconds after the wipe | Half | 90% | The last |
|---|---|---|---|
| The checkpoint is restored | 67 | 87 | 136 |
| Votes | 93 | 131 | 270 |
| Is `complete`; the load ended at 260 | 265 | 277 | Over 300 |

**Menders still saved nothing.** The fleet received about 140 GB of shards to repair 30, and 95 of those went to menders. From 80 s to the end it served a flat 600 MB/s, so the holders' budgets were the limit.
An asker waited 4 s for a mender, and a crowded one needs longer for a volume. The asker then went to the next, which decoded the same volume. That made every mender slower, and pushed volumes out of their memory.

[The earlier simulation](bug-116-menders-saved-nothing.md) missed this, and called it a wrong guess. Its repairs went at 6 shares a second, and real ones at 20 to 40. With that pace it gives the real figures.

**A restoration waited.** A checkpoint's scan spanned 650 MB of blocks. They came in answers of 4 MiB, two at a time, and a busy source needed 0.7 s for one. So the validator took in 11 MB/s, at an eighth of a core.

**A repair had a fraction of the least budget.** A validator that had its first shares served them to the others out of the same eighth of a thread. One that served 700 MB repaired at 3 MB/s, and one that served 80 MB at 12.

**Fix.**

- An asker waits 16 s for a mender. It waits 2 s for one that has been silent, as a mender or as a twin.
- A restoration may await as much as has come in the last 1.5 s, up to 20 MiB.
- A keeper that is fetching shares has an eighth of a thread to itself, and loses that as blocks come late.

The figures are of the simulation with 240 keepers and 1,000 volumes, with every limit in bytes scaled to its small shards. Each is one seed, and has only the first change.

| Liars | Shards received for each lost one, before | Now | The slowest repair, before | Now |
|---|---|---|---|---|
| False | 3.3 | 1.9 | 119 s | 85 s |
| False, and holders are three times as quick | 4.3 | 1.9 | 157 s | 78 s |
| Silent | 5.1 | 2.1 | 268 s | 106 s |

Of the first row's 5,269 decodings, 996 were a volume's first. There are now 1,818.

Sixteen real validators then shared three cores at 30,000 transfers a second, with their folders in memory, and four were wiped. So small a fleet has no menders. Old and new alternated.

| | Before | After |
|---|---|---|
| The last votes, s | 5.2, 4.1, 2.8 | 5.1, 4.4, 4.2 |
| The last is `complete`, s | 9.5, 8.0, 8.7 | 8.7, 7.4, 7.9 |
| The whole run's p99, ms | 1,096, 510, 1,529 | 619, 805, 894 |

**On 240 real validators,** in one run at the full load with 60 wiped, half were `complete` after 177 s and 95% after 297, while the load went on. They took in 602 MB of shards to repair 560.
But the restoration was no quicker, and half voted after 103 s and 95% after 197, against a target of 120. The worst p99 was 8.1 s.

**What stands in the way of voting.** Blocks now came at 20 to 32 MB/s, and those who restored used 0.24 to 0.31 of a core, where they had used 0.2. That is about the floor down to which they [give way](../one-budget.md) on a full machine.
Four of them, from quick to slow, needed 17 to 22 s of processor time to restore, and 25 to 51 s in all to vote. Most of that is for the 900 MB of blocks that the scan spans, and for 400 to 1,000 MB of replay, which grows while they wait.
So it takes a shorter scan, cheaper blocks, or a higher floor. The last would come out of the voters' time, and their p99 misses its target already.

**Cost.** A liar that serves as a twin and is silent as a mender holds up one share for 16 s, once for each asker. A restoration may queue 1.5 s of data on its machine's link, where it queued 4 MiB.

**Not changed.** A wiped validator still codes the 100 or so volumes that it has replayed, where it could fetch their shares. Holders still pay for their disks' waits.
Payers' p99 was 2 to 5 s from 55 to 85 s after the wipe. Only 5 to 8 validators more than a quorum voted then, an epoch changed, and the seal's leader shared its machine with a replay.

**Tests.** `TestMendersSaveMuchOnCrowdedMachines` has a case with slow menders, which gave 3.1 without the fix. `TestAnUrgentFetcherFillsAWideLinkFromSlowSourcesAndQueuesLittleOnANarrowOne` compares both windows.
`TestAnUrgentJobHasTheLeastBudgetToItselfUntilBlocksComeLate` shows the third part, though not that the node's loop uses it.
