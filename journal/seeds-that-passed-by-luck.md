# Seeds that passed by luck, full budgets, and false testimonies

Date: 2027-01-08. Commit: 97f563a. Status: current.

Two seeds [had failed](faults-at-peak.md), and later passed with nothing mended. Any change of timing redraws a run, so we played them at 5ffb918.

## `cartel` 7100565 was a fault of the writer

It had been put down to the simulator's sender, which draws the committee that it tells of an overdue bundle. The library did worse. It told the committee whose slot had just failed,
and it avoids silent leaders, so it might never tell theirs. The seal's leader could then leave out the three honest committees of the lane for ever.
`TestAlarmsReachEveryCommitteeOfALane` plays that. Over 24 seeds, with 16 and 32 committees of four, the bound is 8.2 s:

| The writer tells | Over the bound | Longest wait |
|---|---|---|
| The committee that failed | 9 | Over 30 s, where the test ends |
| One that it has not yet told of this bundle | 0 | 5.2 s |

Counting repeated wrongs was not built: one lying committee could then depose every honest leader of the seal. The simulator's sender still draws, so such a seed can come again.

## The searching liar

| Seed | Verdict | Cause | Now |
|---|---|---|---|
| 8204143 | It seemed to hang | Liars wrote 792,000 votes of 200 KB in each play. None decoded, so no link limited them and no work was counted. A play took a minute | A move ends after 1,000 such in a row. The seed takes 6 s |
| 7200847, 9205373 | `scar`: waits of 112 ms became 260 | Shunning lasts 30 s, and the verdict comes after 10. Until then every quorum needs the farthest region, and the leaders have moved. With 3 s of shunning they use 16% and 12% of a limit | **Open.** A shorter time would let forgers cost more |
| 9205223 | `tenure`: 2.45 s of 2.4 | The leader and its next two successors ignore votes. The first honest one waits out the leader's 2 s, and 200 ms for each lying caller. The verdict charges all that to the leader, while the published bound allows a tenure for each of the three | **Open** |

## A full budget blamed the oldest frame

The mesh closed the connection of the oldest large frame, and shunned its sender. That holds off liars who stall, but any who begin after an honest frame make it the oldest.
Answers took a few liars that had been asked. Other frames, such as a leader's batches, took only lengths. `TestAnHonestFrameOutlastsLiarsThatOverflowItsBudget` shows both.

Nobody is shunned now. These choices were compared by reasoning, not measured:

| Drop | Liars win by |
|---|---|
| The largest | Many frames that are smaller than a batch |
| The slowest | A few huge, quick answers beside a distant honest one |
| **The most memory, times the time to fill it** | Really sending the whole budget, quickly. The honest peer then dials again |

## Testimonies

Reading found no fault. `spec/resume.m` now has clerks that keep every testimony, and five planted flaws. The scenario `perjurers` catches five bugs that are planted in the code, each at its first seed.
It hides no prepare certificate: only the model and a unit test do.

On real processes, 3 × 4 had four blackouts with three liars that `perjure`. Each time, seven were started, which is one short of a quorum. No honest one voted in 12 s.
With all twelve, a transfer was logged within 5.3 s, and the audit passed. That check is not in the repository.

## Two false warnings

- A leader proposes its saved header again after a blackout, so `clock_skew` now takes two old headers in a row. Excusing headers from before the start would have hidden a clock that is an hour fast, for an hour.
- A crash can come between fetching a page of profiles and indexing it. A page that the index has only in part is no longer called damaged.

## Fresh seeds

| Commit | Command | First seed | Seeds | Failed |
|---|---|---|---|---|
| dab1320 | `check` | 9100000 | 20,000 | 0 |
| dab1320 | `search` | 9200000 | 20,000 | The 2 above |
| abfda84 | `check` | 9300000 | 11,300 | 0 |
| f4d771b | `check` | 417370640439 | 400 | 0 |
| f4d771b | `search` | 9500000 | 500 | 0 |
