# The bursts on one machine

Date: 2027-01-04. Commit: 61af8c5. Status: superseded by [waves](waves.md).

*Staggering and `whole_kib` are gone. Touching memory at the start stays.*

**Problem.** At 4 × 30 and 200,000/s, most seconds had a p99 of 410 ms, but the run's was 580 to 600, against a target of 500. The load doubles for half a second in
every five, and those rounds set it. We had called that a lack of cores, since the profile was flat and [shorter rounds did not help](baseline.md#would-a-shorter-round-reach-500-ms).

**How we knew better.** Throwaway builds left one cost out at a time, under a load with a burst in every two seconds (228,000/s for 14 s, three runs each, on a 32-core Xeon).
They are unsafe, and only bound what a change could gain. They were edits of 7414c74 with the larger touch of memory below, and were not kept, so this table and the next cannot be
repeated from the history. All runs in this file use the [result's](#result) command, unaudited and on that Xeon unless it says otherwise. Profiles are from `perf record -a -g`.

| Left out | p99 of each run, ms | The second of the first burst | Later bursts |
|---|---|---|---|
| Nothing | 454, 520, 770 | 496 to 770 | 422 to 795 |
| Checking bundles' signatures (14% of the CPU) | 462, 493, 500 | 532 to 623 | 414 to 442 |
| Checking certificates (24%) | 418, 433, 436 | 438 to 582 | 397 to 434 |
| Shards | 515, 526, 528 | 598 to 647 | 418 to 475 |
| The votes' fsync | 827, 1,097, 1,231 | 483 to 639 | 401 to 1,458 |

The last row says nothing of the disk: that build still synced, 16 MiB at a time and everywhere at once. But the first burst stayed slow with a quarter of the work gone, so it was not
that work. Each block's timeline, from all 120 validators, showed the rest. From a quorum's prepares to the seal took 17 ms as a rule, and 50 to 90 whenever the next round had begun meanwhile.

## What was changed

**Memory that nobody had touched** (7% of the machine, in the first seconds of a load). A validator touched 24 MiB when it started, and then needed over 100. It now touches as much as
its balances take, up to 192 MiB and half of the room under its limit, and the collector leaves that much in use. The page cache kept 4 to 8 MiB of a log whose last blocks
are in memory anyway, and now keeps half a MiB to one. The busiest client grew its lists a quarter at a time, and once held a block's answers for 130 ms; it now grows them in one step.
Page faults fell from 4.0% of the machine to 0.2%, and appending to the journal from 4.1% to 2.2% (one profile each). A validator of this size takes 268 MiB, where it took 230.
A network that has been under load for a minute would probably have gained little from this.

**Staggering.** A leader lets a late seal finish before it sends the next batch. Both ways were tried at 260,000/s with frequent bursts, five runs each:

| A leader waits | p99 of each run, ms | Mean p99 of a later burst's second |
|---|---|---|
| Never | 587, 626, 634, 673, 681 | 579 |
| Once the header has come, until 60 ms after it | 618, 624, 648, 664, 677 | 527 |
| **Until the seal, for 90 ms at most** | 558, 568, 572, 579, 654 | 525 |

As built, the bound is half a round or half the grace: 100 ms here. One of 175 ms gained nothing (median 508 ms against 492, beside the earned whole batches below). [Holding rounds back](the-wait.md#holding-rounds-back) had failed on machines that
were *always* too slow, where two rounds at once are what keeps them full. So a leader staggers only while seals are usually prompt. In a reviewer's throwaway runs of the simulator at cdb8e56, at 16 × 7 with round trips of 20 to 40 ms,
no healthy proposal of 11,008 was staggered; with stalled leaders 2.5% to 12% were, and the mean wait moved by 3 ms or less (24 seeds each). The simulator has no cost of CPU, and no network of several machines has run it.

**Whole batches, where no link can be slow.** [Shards](shards.md) cost 35 ms here. A leader cannot tell a burst from a slow link, so we let it learn *between* bursts: a whole batch that was
certified in half the grace earned the right to send twice as much, up to 1 MiB. These runs took turns on 29 of the cores, which makes this machine about as slow as those below:

| A leader | p99 of each run, ms | Median | When its link slows |
|---|---|---|---|
| Cuts all over 256 KiB (b44001c) | 489, 516, 530, 532, 534, 609 | 531 | Keeps its place in 12 simulated runs of 12 |
| Earns more (b841c3c) | 468, 490, 492, 492, 507, 508 | 492 | Is replaced in all 12 |

It passed every test that we had, and a [review](protocol-review.md#staggering-and-whole-batches) then found that last column, with the four seeds of `TestALeaderWhoseLinkSlowsKeepsItsPlace` and eight throwaway runs at 4 × 30. **It was taken out** (7557c3a). In its place is a setting, `whole_kib`,
whose default is as before. Only a network that `dev` or `bench` founds, with committees of over 16, gets 1 MiB. So the table below has both, and a real network runs as with 256.

## Result

    tidewater bench --committee-size 30 --processors 60 --gateways 0 --cost --audit --accounts 15000000 --rate 200000 --duration 20s --round 200ms --drain 20s

On two fresh 32-core AMD EPYC machines, with the commits taking turns. Warm-ups are in brackets. Every run was audited and right, and committed 198,000 to 200,000 a second.

| Machine | Commit | p99 of each run, ms | Median | p50, ms |
|---|---|---|---|---|
| First | 7414c74, before | (763), 696, 590, 600, 599 | 600 | 325 to 361 |
| | cdb8e56: memory and staggering | (558), 534, 514, 549, 512 | 524 | 314 to 322 |
| | 7414c74, `--round 175ms` | (880), 825, 584, 567, 607 | 596 | 305 to 453 |
| | cdb8e56, `--round 175ms` | (741), 609, 524, 550, 600 | 575 | 292 to 334 |
| Second, on a busier host | 7414c74, before | (1,983), 774, 636, 662, 586, 634, 604 | 635 | 325 to 370 |
| | 5b80667, `TIDEWATER_WHOLE_KIB=256` | (646), 602, 538, 524, 545, 578, 537 | 542 | 319 to 342 |
| | **5b80667** | (647), 563, 519, 498, 504, 508, 478 | **506** | 311 to 335 |

That is a fifth less, or 15% with a real network's shards, and **still a miss**: two runs of six were under 500 ms, and none with those shards. On the Xeon, four unaudited runs of the last row on 29 cores gave 477 to 504.

With `--committees 32 --committee-size 4 --round 600ms`, where no batch is cut, three audited runs each on the Xeon gave 1,351, 1,358 and 1,500 ms at 7414c74, and 1,099, 1,102 and 1,128 at 5b80667.
Those runs are short, so much of that is likely the memory.

## Wrong guesses

- That the shorter round would now win. On the Xeon at its quietest, 175 ms gave 415 to 461 against 442 to 497 at 200. A quarter of an hour later it gave 503 to 545, and on the first machine above it loses.
- That a third way of reading varints without branches would be faster: 20.3 ns an entry against 21.4. It was not kept. Nor was hashing short inputs in one call: 40 ns against 38.
- That one leader's wait is harmless because it is half the grace. A [review](protocol-review.md#staggering-and-whole-batches) got an honest leader fenced that way.

Not built: cutting bundles in step with the rounds, which would save at most half of what checking their signatures costs, and needs a new message; and leaving a member's check of its own
committee's certificate to the header, worth about 4% of the CPU, which would touch its timers, its blame of the seal's leader and its estimate of room.
