# A returning region, and why it did not vote

Date: 2027-01-10. Commit: 729f5c96. Status: current.

*What a restart cost payers [is explained and mended](what-returns-cost-payers.md).*

**Problem.** In [the second run on 960 validators](pressure.md), a region of 240 that had been cut off for 30 s did not vote for over a minute. Of 288 that were restarted, 225 did not vote after 25 s.
The suspects were [the budget](one-budget.md), the low priority and [the fetcher](one-fetcher.md), all of which were new. That run had a trace of every fetched block, and a sample of every machine for each second.

## What the trace showed

| Seen | Cause |
|---|---|
| The region's machines replayed 50 MB/s between four validators at first, and 30 MB/s after 8 s. From then on they also got 12 to 44 MB/s of live batches, while 3 to 16 s behind | A replay ended whenever one source had no more blocks and the last proved height had been passed. The nearest sources were behind too. The validator then said that it was current, so it was sent every batch, and its region asked it for blocks |
| Single machines got three copies of the live log. There were 450,000 subscriptions in the run | A validator that is a few heights behind asks up to six more sources for each committee. It left one only after a spare copy, and a copy beyond its window never counted as spare |
| Answers had 4 to 8 MB, came one at a time, and took 200 to 500 ms. Of the bytes, 15% were not used | The size of a request took each block for one round. The wait for an answer's first byte was 240 ms |
| The wiped replayed the log from its start. Only two of 240 changed to the first checkpoint, which was complete 26 s after the wipe | A restoration had to spare 1,772 blocks. Those had 4.5 rounds each, so that was over six minutes of log |
| The restarted loaded for 16 s at the median, and 27 s at the 95th percentile. They then replayed for about 18 s | Here, 45% of a start's CPU is the first touch of the balances, 32% adding the log's changes, and 14% reading those |

Five seconds after the region's return the load was also tripled. Its machines were then full: the validators had 1.1 cores, and the kernel and the host's other guests most of the rest.

**The suspects were mostly innocent.** Those validators hardly had the third of a core above which they give way, and a replay did not use the fetcher. In the cost model 537f0ad fails in the same way.
Whether the sources' budget lengthened the answers cannot be told from the trace.

## The choice

All but the last two of these apply only to blocks of 64 KiB or more. Lighter ones are replayed too quickly to matter.

- A replaying validator keeps a proved height ahead of itself, and wants four answers in a row before it believes that an old block is the last.
- It reads ahead through the common fetcher, in pieces of 1 MiB. The pace of the replay is unchanged. The old way of asking remains for the next block, so a replay never depends on the fetcher.
- It fetches no single batch while blocks are coming.
- A copy of a batch beyond the window counts as spare.
- A block of several full rounds counts for as many, when a checkpoint is weighed. At that run's size, a checkpoint must now spare about two minutes of log. That is calculated, and was not run.

| Option | Verdict |
|---|---|
| Move all fetching of blocks onto the fetcher | Not done: the next block may not exist yet, refusals lead to restorations, and rosters may be in doubt |
| Fetch once for each machine | Not built: by the model's prices, serving a block costs that machine about as much as its tunnel does |
| A quicker start | Not found. Its three large parts are page faults, cache misses and copying |

## Results

The cost model had 64 validators on `rougher` machines, with 40 to 80 ms between regions, at 200,000 transfers a second. Each figure is one run of one seed.

| A region is cut off for 15 s | Half vote for good after, s | The last | Times that a replay ended over 3 s behind |
|---|---|---|---|
| 537f0ad | Over 26 | Over 26 | 180 |
| Before | Over 26 | Over 26 | 180 |
| A proved height, reading ahead, and doubting the end | 13.0 | 20.9 | 12 |
| With the fetcher's patience for the next block too | 25.9 | Over 26 | 15 |
| With spare copies, and no single batches | 12.4 | 23.1 | 10 |

The last to vote were on a machine 1.4 times as slow as the reference, which was full throughout. The fourth row shows how much depends on the moment of rejoining: one validator there got five copies of the log.

| Five of every 16 are frozen for 15 s | Half vote after, s | The last | p99 of the next 10 s |
|---|---|---|---|
| 537f0ad | 4.9 | 10.6 | 7.3 s |
| Before | 5.3 | 8.0 | 11.9 s |
| As the fourth row above | 3.3 | 4.8 | 3.6 s |

In `TestFaultTable`, all 320 voted 11 s after a cut of 30 s. That is still listed as varying.

Thirty-two real validators ran four to two cores, beside busy loops that took 0.8 of each pair, with 100 million accounts at 200,000 a second. They had no delay between them, and their folders were in memory.
Two whole machines were frozen for 18 s. Old and new alternated three times. No answer was wrong or missing, and none was audited.

| | Before | After |
|---|---|---|
| The last of eight votes after, s | 9.7, 7.8, 7.5 | 7.0, 7.9, 6.3 |
| The CPU of each until then, s | 2.9, 2.3, 2.5 | 2.4, 2.5, 2.0 |
| The p99 of the worst 5 s from then on, ms | 483, 369, 307 | 279, 352, 303 |

The ranges overlap. These machines had time to spare, and did not show the failure. **Nothing here has run on 960 validators.**

The simulator's blocks are too light to be read ahead. With that forced for every block, 192 seeds passed.
Sixteen real validators on three cores, at 50,000 a second, had a region cut off for 30 s, which voted again after 5 s. Four were then wiped among sources that lie and crawl, and voted after 10 s. An audit agreed with all 4.25 million answers.

Those sixteen also alternated twice with 537f0ad, at 90,000 a second and 15 million accounts. Other work shared their three cores.

| | 537f0ad | After |
|---|---|---|
| After a cut of 30 s: all vote after, s | 12, 14 | 5, 6 |
| The p99 of the worst 10 s | 0.9, 1.3 s | 0.9, 0.9 s |
| Five restart: all vote after, s | 14, 12 | 9, 10 |
| The p99 of the worst 10 s | 1.2, 0.8 s | **2.6, 2.4 s** |

**So a restart cost payers more than under 537f0ad, and we do not know why.** Four more runs gave 2.4, 2.7, 2.4 and 6.2 s. The code before this entry gave 1.0 and 1.9 s, and this code without reading ahead 2.2 and 2.1 s.
The waits were longest in the first three seconds. Five replayers at a third of a core each may take over half of those cores.

## What is still missed

A replay cost 25 ms of CPU for each MB on the fleet, or 0.12 core to keep level with the log. Over half of that is execution.

- **95% within 25 s of a restart** is out of reach on those machines, by calculation. A restart takes about 8 s of CPU to load and 6 to replay, and each victim got about half a core.
- **A fresh checkpoint on request is still not built.** It would have helped those wiped before the first checkpoint. It changes the log's rules, and adds a tenth of a core to every voter when committees have no vote to spare.
- **What the wipe cost payers is not mended here.** Only 712 voted, since about 60 were still catching up when it began, and slots were fenced throughout.
- **Archives still read their whole log after each start.** Remembering that would bring back [D1b](bugs/bug-d1b-complete-before-reading.md). Shares [are remembered](tomes.md), and that entry and [menders](menders.md) have a start and a repair at ten times the usual history. That repair had no real disk.

## Wrong guesses

- That reading ahead should pass over the sources that had been slow. On a full machine every source seems slow, so it read nothing ahead.
- That a stretched skew kept validators near the present asking for batches. It is stretched by 400 ms at most.
- That reading ahead could only save time. It learnt for itself who trickles, so three such neighbours cost 9.7 s, and `TestAReplayPassesOverSourcesThatTrickle` failed. Both ways of asking now share that, and it is 5.2 s on eight seeds.
- A first test of lagging sources passed without the fix, since an honest one happened to be asked at the one moment that matters.
