# One budget for all that is not live work

Date: 2027-01-09. Commit: e9bd6a05. Status: current.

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

## Wrong guesses

- **That the time which a validator's threads queue for a core would be the better measure.** It was built first. But the validators of a machine execute the same batches at the same moments,
  so they queued for 1.4 to 2.5 times as long as they ran while a quarter of the machine was idle. The budget never left its floor.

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
