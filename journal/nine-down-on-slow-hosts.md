# Nine down on hosts that stand still

Date: 2027-01-10. Commit: ecb49e2. Status: current.

## The problem

[The second run on 960 validators](pressure.md) had a p99 of 4 to 5 s with nine of every thirty frozen, and at their thaw. The machines were half idle. Reading its trace height by height showed four things.

1. No height took more than 1.6 s. The rest of the wait was at the writers. A budget of 8 MiB carries 200,000 transfers a second only while a bundle takes under 1.5 s, so **credit itself cut the rate in a fault.**
2. A pipeline lasts for two heights, and was cut to the rounds sealed in 0.7 s. So it dwindled whenever a height took over 350 ms. Heights then alternated between one round and nine.
3. Every wait of over 1.5 s in the freeze began with a second try.
4. Two machines could not keep up at all, so five committees had exactly twenty voters.

The cost model now has such machines (`--machines uneven`), and gives validators that are far behind only the cores that others leave. With 16 committees it gave 1.4 s for the freeze, 0.97 s after it and 4.4 s for the thaw.

## What the model showed

Each figure is one run, and two runs of one design differ by up to a third.

| Change, by itself unless it says otherwise | Steady, with nine frozen | The thaw |
|---|---|---|
| None | 0.97 s | 4.4 s |
| A fixed pipeline of 20 rounds | 0.97 s | 5.4 s |
| Three times the budget | 0.97 s | 4.7 s |
| Both, with 32 rounds; with rounds of 100 ms too | 0.91 s; 0.90 s | 7.2 s; 6.9 s |
| 36 rounds, and replays at three times the log's rate | 1.08 s | 5.8 s |
| That, and writers go round committees with no vote to spare | 0.90 s | 5.5 s |
| 36 rounds and going round, after a shorter freeze | | 4.3 s |
| That, and **no fetching of batches that a validator had declined** | | 2.6 s |
| That, with smaller answers of blocks | | 2.2 s |
| That, with replays that yield to slow seals: 2, 3 and 5 MiB for each | | 1.7, 2.7 and 1.9 s |

Our first guess, that the thaw was the pipeline or the budget, was wrong. Counting messages by second and by sender showed a storm when the thawed came near the present.
Each acted on a draft whose batches it had declined, and asked up to four peers for each of forty: 35,000 subscriptions, 18,000 batches and 4,800 handshakes in one second.
Mending routes and replacing absent leaders before an epoch begins cut its fences from 35 to 20 and 30, and did not move the p99.

## The question for 120 machines

The model's second phase is slow where the real one was not. On 480 real validators: is the program with credit worse than the one before it, and which pipeline, budget and round are best?

The hosts were the worst that we have had. They took 4% of the median machine's time and a fifth of the worst's, and that changed from run to run. No run was audited, and none had a wrong or missing answer.

| In the order of the runs | Voters in the freeze, of 336; 320 are needed | Healthy | Freeze | Thaw | Death | Restart |
|---|---|---|---|---|---|---|
| A fixed pipeline of 36, going round, yielding replays | 328 | 0.88 s | 22 s | 23 s | 35 s | 29 s |
| Before credit | 332 | 0.71 | 3.1 | 4.9 | 3.8 | 3.9 |
| As the first, with 20 rounds | 332 | 0.69 | 15 | 15 | 17 | 24 |
| As the first, with the budget that follows the delay | 325 to 335 | 0.69 | 22 | 16 | 16 | 15 |
| That, with rounds of 100 ms, and three machines that started late | 320 to 326 | 0.71 | 6.2 | 9.3 | 7.5 | 12 |
| *The sixteen worst machines were replaced here* | | | | | | |
| As the fourth | 336 | 0.72 | 6.8 | 5.4 | 5.1 | 6.7 |
| Before credit, as six of the eight loads saw it | 336 | 0.70 | 3.9 | 4.2 | 6.2 | 5.4 |
| As the fourth again | 336 | 0.61 | 2.4 | 3.6 | | |
| That, with the old pipeline, and no going round | 336 | 0.73 | 2.8 | 4.3 | | |
| **With patience,** and replays that do not yield | 336 | 0.93 | 1.9 | 5.7 | | |
| With patience, and replays that yield | 333 to 336 | 0.61 | 1.6 | 6.4 | | |

- **Only patience clearly helped.** Second tries came 100 to 300 ms after the fleet's quorum, for a member whose host stood still for about as long. One was a race: the silence had shrunk since the leader set its timer to repeat.
  A leader now waits for a committee that lacks one or two votes, and voters allow a phase three silences. Neither run had a second try in the freeze.
- **Beyond what a committee tolerates, we are worse than before credit:** 15 to 22 s against 3 s, although the older program had the quietest hosts. Half of the committees then had no quorum, and one carried a whole lane. That is not explained, and not mended.
- **The thaw is not mended.** Voters stood still as much on machines with no thawed validator as on the others. So the fleet's whole use of its shared hosts counts, and neither niceness nor a slower replay helped.
  Yielding only kept the thawed from voting for 14 s in place of 8, so it is [not kept](replay-yields-to-seals.patch).
  Letting the thawed replay in turns (a seventh at once, two sevenths after 2.5 s, the rest after 5 s) gives the quorum its margin back sooner. In the model it cut the thaw from 1.64 to 1.43 s and from 2.12 to 1.81 s,
  and the first second, in which all drain their connections, stayed as it was. That is [a sketch](returning-in-turns.patch), which no real machine has run.
- The longer pipeline and going round show no gain that this noise would not hide. They are kept for the model's figures, and the first for [overload](#what-each-costs).
- Rounds of 100 ms took a tenth off a validator's CPU, and did not change the healthy p99. One spoilt run cannot choose a default.
- A draw that falls just after a freeze still seats committees with no quorum, which then go through views that never begin.

## What each costs

- Going round half of a lane made the table's rows for a dead third and a cut region 15% slower than they allow, since no member pauses there. Hence it needs three quarters of the lane to be better off.
- With a longer pipeline, a bundle that was refused again and again ended up 46 rounds ahead. Writers book no further than before.
- In the model of an overload, the shorter pipeline made slots refuse what credit allowed, and each byte was sent twice.
- After a liar had moved the log's clock 1.45 s ahead, a test then had 19 blocks in 30 s, and needs 20. The clock came back by 1.5 ms a height, however slow it made them. It now comes back up to twelve times as fast, and the test has 22 or 23.
- A committee that withholds exactly one or two commits stalls the log for 1.8 s in place of 0.65 s, once for each bench. That takes more than f liars.
- The growing budget costs quiet processors in an overload that follows a high load. In the model they wait 1.4 to 2.1 s, against 1.3 s without it and 1.2 to 1.8 s with half of the proven rate. The target is 1.5 s. We kept three quarters, which the real runs had, since faults come first.
- Putting off declined batches stalled a fleet that needed the returner for 2 to 3 s. It now fetches when it is asked again, which did not change the model's thaw.

## A committee's own commit was not built

It would move the wait for a committee's twentieth member from the header to the fence, where rounds still close in order, and would add a second such wait.
By the trace's figures, a slow transfer takes 250 ms to be certified and two heights of 450 ms now. It would take twice 250 ms and two heights of 250: 1.0 s against 1.15.
Every voter would check a dozen certificates for each height, which is about 9 ms, and receipts would need a third format. That is an estimate, and no measurement.
