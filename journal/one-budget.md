# One budget for all that is not live work

Date: 2027-01-09. Commit: e9bd6a05. Status: current.

*The least share of a core now [rises from nothing](what-returns-cost-payers.md). A job now [gets what the others leave](bugs/bug-116-a-repair-leaves-its-budget-unused.md).*

**Problem.** On 960 validators, 95% of those that had been frozen for 20 s voted again after 28 s, and of those restarted after 65 s. Meanwhile the p99 was up to 1.8 s.
So catching up was both slow and felt. Each kind of background work had a pace of its own. A replay went at 1.7 times the log's rate on a crowded machine, however much was idle.
In a validator that voted, two keepers could each take a quarter of its one thread, serving a third, and the scrub an eighth. Checking fetched shards was not counted at all. The sum is over one.

## The choice

| Where | Rule |
|---|---|
| In a validator | Coding, serving other validators, backfill and the scrub share one budget (`internal/runtime/spare`). Those that have work get equal parts |
| | The budget is half of the machine's idle cores, from an eighth of a thread to three quarters of each. It falls to the least as blocks come late |
| | A slice waits while the loop has work, for as long as the least budget allows |
| | A voter that lacks one of the last 16 blocks is served at once. Those that cannot vote yet get at least a quarter of a thread |
| On a machine | A validator that replays or restores gives way much as [one that starts](yielding-starts.md), down to a third of a core, in place of a niceness of 6. Its pace is then hardly held back: eight times the log, and 48 MiB/s |
| On a link | A fetcher has at most 4 MiB under way, and late blocks lower the budget whatever made them late. Nothing measures a link itself |

The fleet's own figures suggested the priority. While the restarted loaded, at 0.46 core in the idle class, the p99 was 0.64 to 1.0 s. While they replayed, at 0.33 core and a niceness of 6, it was 0.85 to 1.3 s.

A crowded validator could also restore one checkpoint after another, since the next was worth restoring by the time that it had the last. Each restoration in a row must now spare four times as much.

## Results

Twenty-eight real validators ran four to two cores, beside busy loops that took 0.4 core of each pair, with 100 million accounts and 200,000 transfers a second. Their folders were in memory.
Two of every seven froze for 20 s, or were killed for 12. Old and new alternated three times. The host disturbed the old code's first run. No answer was wrong or missing, and none was audited.

| | Before | After |
|---|---|---|
| Thaw: the last of eight votes after, s | 11.9, 6.7, 7.3 | 5.3, 5.0, 5.0 |
| Its CPU until then, s | 4.7, 3.0, 3.1 | 2.5, 2.2, 2.3 |
| The p99 of the worst 3 s from then on, ms | 455, 557, 324 | 311, 664, 324 |
| Restart, on a young log: the last votes after, s | 23.6, 5.8, 6.0 | 5.7, 4.9, 4.3 |
| The p99 of the worst 3 s from then on, ms | 786, 283, 385 | 227, 254, 340 |

So they are back in a quarter less time, and payers feel about the same. These machines had a third of their time idle, where the old pace was not at its floor. **Nothing here has run on 960 validators,**
and no run had a slow link. The changes were measured apart only in single runs of four validators on a disturbed machine:

| A thawed validator | Votes after, s | The p99 meanwhile, ms |
|---|---|---|
| As it was, after 20 s | 6.4, 6.4 | 182, 492 |
| Eight times the log, at a niceness of 6, after 15 s | 6.7 | 520 |
| The same at 15, with every thread in the idle class | 6.1 | 174 |
| The same at 15 in the batch class, asking while it replays | 6.4, 4.9 | 170, 164 |
| At 15 in the idle class, twice, and in the normal one, while others took the idle time | Over 8, 6.5; over 8 | 195, 266; 170 |

## Wrong guesses

- **That the pace held a replay back.** Without it a replay was no quicker, and a fifth of the machine stayed idle. It asked for more blocks only when it had none left to execute.
  It now asks while up to 4 MiB wait.
- **That a replay could give way as a start does,** with its one thread locked in the idle class. A restart took 20 s or more, against 11 to 15, though that form also asked too late.
  A locked thread is handed every message by another, so all threads now take the batch class and the long slice.
- **That all serving could wait.** An earlier form served a voter's missing block, and a replay's 4 MiB, out of the plain budget. With two such fleets on one disk, and 150 million accounts, its thaws took 13 to over 18 s
  and its p99 reached 7 s. The old code's took 12 to 17 s there, and reached 2.8 s. The floor for replays, smaller answers and the folders in memory came together, so it is not known which cured that.
  **A full disk may still make a quick return worse than a slow one:** a replay writes at its own speed, and only late blocks slow anything down.
- **That the time which a validator's threads queue for a core would be the better measure.** It was built first. But the validators of a machine execute the same batches at the same moments,
  so they queued for 1.4 to 2.5 times as long as they ran while a quarter of the machine was idle. The budget never left its floor.

## Restoring with less

| Change | Gain |
|---|---|
| A validator that restores says that it is far behind | It was sent the whole live log, and threw that away. Peers also took it for one that passes batches on |
| Chunks travel packed, from protocol 6 on | 407 MB in place of 1,202, with log-normal balances |
| Votes that the next header names are not verified again, in a replay either | Up to seven checks in eight. They were a fifth of a restoration's CPU |
| Changes of balances are buffered | Their cache misses were a quarter of its CPU |

With 18.75 million accounts, a wiped validator of four voted after 6.3 s and 2.6 s of CPU, against 9.9 and 4.1. That is one run each, of all these changes together.

**Not built: a fresh checkpoint on request.** A prototype that had it as well brought a wiped validator of full size from 320 s to 75, on a crowded machine. Its scan costs every voter a tenth of a core for 31 s,
on the path of each seal, just when a quarter of the fleet is missing. Any liar could ask for one every three minutes. Without it, a validator that is wiped just before a checkpoint is complete has four minutes of log to replay.
By calculation it then votes after about 130 s on half a core, against a target of 120, and after 60 s at the best moment.

**Not changed: the 2 s before a fleet resumes from a blackout.** Only then can the processors that are not waited for show a seal that it has lost. Four validators of full size on two cores loaded for 8.1 s, and gave their first receipts after 11.8.

## Tests that were replaced

| Was | Is |
|---|---|
| TestPaceTakesWhatTheMachineCanSpare, TestPaceYieldsToVotersAndStillOvertakesTheLog | `TestJobsShareWhatLiveWorkLeavesAndNeverGetNothing` |
| TestPaceStartsFromTheAllowanceAfterARest | `TestTheBudgetFollowsTheMachineWithinSeconds` |
| TestPaceKeepsItsLimitOnAMachineThatSeemsIdle | `TestThePaceFollowsTheBudgetUpToItsLimit` |
| TestBusyIsTheTightestOfMachineThreadsAndQuota | `TestNoCoreIsIdleForAProcessThatHasMetItsQuota` |
| TestAReplayGainsOnTheLogAndFasterBesideBriskHeights, TestAReplayEasesOffAsSoonAsAHeightIsNotBrisk | `TestAReplayKeepsToItsPaceButAlwaysGainsOnTheLog`. The rule of brisk heights is gone |

`TestOldBlocksComeAtTheGuidesRate` keeps its limits, with the least budget in place of a busy log. `TestAWipedValidatorOfFullSizeVotesInTimeOnABusyMachine` keeps its sum and its 90 s, and is no longer expected to fail.
`TestARankIsThatOfTheWholeSession` now waits out the grace that comes before giving way.
Four tests of restorations look for the packed request in place of the plain one.
