# Tests that fail now and then

Date: 2027-01-10. Commit: 140bb2d9. Status: history.

**The problem.** CI refused a commit that had passed, for [a race that showed once in 321 runs](bugs/bug-1500-a-renewed-watch-lost-events.md). A model then looked for others, for an hour on ten cores.
It found no other test that fails by luck.

## What was repeated

Each test ran in processes of its own, with 1, 2, 4 or 8 threads, and mostly with more processes than cores. Each had an equal share of the CPU, so a slow one ran seldom. The slowest of each row ran once, unless the row says otherwise.

| Tests | How many | Median runs | At |
|---|---|---|---|
| Added or changed since afa3d460 | 78 | 148 | 140bb2d9 |
| The others since 5151f1b8, but for the protocol, the soak and the stored fixtures | 253 | 14 | 140bb2d9 |
| All quick ones of the client, the runtime, the services and the tools | 1,061 | 24 | 140bb2d9 |
| Those of the client, the mesh, the node and some services, under the race detector | 439 | 7 | 140bb2d9 |
| Whole programs in simulated time, with a shifted start | 127 | 8 | 140bb2d9 |
| Added or changed since 140bb2d9, each at least 7 times | 24 | 220 | 95b6f0f9 |
| New ones with real processes or disasters | 70 | 12 | 95b6f0f9 |

Both halves of the independent check ran twice, and the black-box check and the overload once. The TypeScript tests ran three times, and those of failover 36 times more.
All quick packages ran once, and so did the stages `long`, `race_rest`, `race_waits` and `fuzz`. The stages `race_store`, `race_pure` and `release` did not run.
Ten tests of the last commits, up to 299caf78, ran at least 23 times each.

**What that proves.** A test that passes n times may still fail once in n/3 runs. So a race as rare as 1500 is ruled out only for the quickest tests.

**The shifted start.** `memfleet` begins its clock at the real time, and files are dated by the real clock. So half of those runs began up to 15 s in the past, as after a stall. The others began up to 90 s before midnight.

## What was found

| What | Cause | Done |
|---|---|---|
| `TestAValidatorThatKnowsItsRosterIsRetiredIsNotCurrent` failed every time from cfd2ea19 on | Its processors gave the victim's own height with the present time, which that header does not have. That now shows a later log | They give the header's time since 7e4b303b |
| The simulator's quick tests took 222 to 387 s in five runs of CI | Go ends a package after 600 s, so a machine that is 1.6 times slower would have failed | The stage `test` has 30 minutes, as most others do |
| `TestAConfirmationWaitsForTheGatewayToReadANewToken` fails under `-count=2` | The commands' flags are made once for a process, so a second run still has the first one's `--url` | Nothing: the program runs one command, and CI runs the test once |

**Expected failures.** No entry without `varies` passed in any run. `TestAGatewayHasRoomForItsLoadUnderSlowSeals` has the least margin: it fails outright below 651,000, and took 654,000 each time that this was noted.
The waits that `TestAFloodOfAnyKindLengthensABystandersWaitsByAtMostHalf` compares are closest to their limit for the streams that are listed already.

**Earlier failures of CI.** All but one were of deterministic tests, which have passed since. The other was the independent check's rule `instant`, on a refusal whose reasons a replaced key hides. The judge has allowed for that since 6bf48817.

## Two that showed afterwards

Both failed in one run of CI, at 059d0fd1.

| What | Cause | Done |
|---|---|---|
| The independent check's rule `progress` | The open part of [1507](bugs/bug-1507-two-more-blackouts-that-wait.md) | Nothing. [It can fail again](changed-tests.md#the-independent-checks-second-blackout) |
| The black box's `iso-crash`: a probe waited 7.1 s, where the bound is 5.8. Six earlier runs had under 1 s | Not found. No validator or gateway logged anything for 4.7 s, though a gateway says within 2 s that it is behind. That fits a stall of the disk which they share | Nothing. It can fail again |
