# A hostile review of the consensus core

Date: 2027-01-05. Commit: 47f023b. Status: history.

An independent reviewer, who wrote none of it, read the core at `47f023b`: PBFT, the seal, committees, epochs,
rejoining, proofs, execution ahead of the seal, and the writer's sending and verifying. It was one short reading, with
a test or a simulated liar for each suspicion that seemed serious. The runtime, catching up from a checkpoint, the
gateway and the models in `spec/` were not reviewed.

**Verdict.** No way was found to fork the log, forge a receipt, log a transfer twice, vote twice after a restart, or get
a wrong state from execution ahead. But **one lying leader of the seal could halt the ledger for ever**, and no test or
seed showed it. That is fixed. Such a leader can still delay transfers by seconds without being deposed.

## Fixed

Voters judged the seal's leader only by the batches that it left out and by how long its seals took. The first three
attacks avoid both measures. Each test was seen to fail without its fix.

| | Finding | Fix | Test |
|---|---|---|---|
| 1 | **A halt for ever, by one validator.** It seals punctual, valid headers that close no round. Nothing is left out, each height restarts the voters' timers, and its epoch never ends, since epochs end by round | A header that leaves a round open long after it could have been fenced counts against its leader | `TestALeaderThatLeavesDueRoundsOpenIsDeposed`; the `dawdler` of scenario `off-timetable` |
| 2 | **A halt for an epoch, by one validator.** It dates each header just beyond the skew. Voters wait a moment and vote, but do not move their clocks. So every round is closed before any committee thinks it due | A validator's clock for rounds is never behind a sealed header, within the skew | `TestARoundThatIsSealedIsDue`; the `sprinter` of the same scenario |
| 3 | **A view change at every height, unpunished.** The leader keeps its seal until the fleet has turned to its successor, and then shows it. The seal is of view 0, and the view change has dropped the draft by which it is timed | A height at which the voter left view 0 counts against the leader | `TestALeaderThatShowsItsSealOnlyAfterAViewChangeIsDeposed` |
| 4 | **Honest leaders stop themselves.** After a stall that outlasts an epoch, the header for a height that keeps failing ended before the sealed round | The simulator found it at the same time, and the fix came from there | `TestAFailingHeightInAnEpochThatIsOverStopsNoLeader` |

`tidewater-sim --scenario off-timetable` broke the censorship bound in 15 of 20 seeds before, and in none of 200 after.
The wait nearest to its bound was then 2.6 s of 8 s. In five simulated seconds of 32 × 30 on slow machines (`tidewater-sim cost --machines
slow --duration 5s`), the new rules blamed no honest leader. They were not tried under overload.

## Not fixed

| | Finding | Evidence |
|---|---|---|
| 5 | **Receipts can be held back for seconds at a time, for a whole epoch.** The seal's leader holds the log's time still for nearly twice the skew, and then jumps. Each header is in step with its own time, so it is not blamed. No answer is wrong, but the aim of no gap over 1 s among liars is missed | `tidewater-sim --scenario freezer --seeds 100`: a wait of 4.8 s, within its bound of 8 s. The cure is a smaller skew, or judging by the voters' own clocks, which would let liars frame honest leaders |
| 6 | A leader may do three wrongs in every eight windows (19 s) and stay. Each can cost a timeout of the seal, so three lagging headers in a row make a gap of about 2 s | By reading |
| 7 | `Want` is charged by the message, and not by the size of its answer. One validator can ask another for 160 whole batches a second, at almost no cost to itself | By reading |
| 8 | The core does not ration the bundles that a member of its committee passes on. Only the node's inbox, which shares time between senders, bounds what forged ones cost | A trial had 1,280 signatures checked in one instant |
| 9 | A voter that has executed a header does not check its proposer again in a later view. So a new leader can put forward its forerunner's header as if it were fresh. No gain was found in that | By reading |

Findings 7 and 8 have been [mended since](bugs/bug-s11-costs-without-a-ration.md).

## Ten planted bugs

Each was planted alone, at `1344191`. The reviewer had by then read the validator's tests of endorsement and of patience,
and avoided what those cover, but had read no test of the other packages.

"Tests" is `go test ./ledger ./proof ./internal/protocol/...`. "Seeds" is `tidewater-sim --seeds 300`, and then
`--scenario payments --seeds 60`.

| | Bug | Tests | Seeds |
|---|---|---|---|
| 1 | Any validator may call a far odd view of the seal that it would lead | `TestNobodyElseCanCallAViewAlone` | Caught, by one seed |
| 2 | A NewView's lock just above the floor is not verified. For the seal that is every lock | `TestDoctoredNewViewsAreRefused` and 2 more | **Missed** |
| 3 | A validator that has rejoined votes in its committee one round too soon | `TestARejoinedValidatorEndorsesNothingUntilItsWindowIsSealed` | **Missed** |
| 4 | Any seal clears a committee's promise of a view from the write-ahead log | `TestWhatASealSettles` and 1 more | Caught |
| 5 | The seal's leader adds up prepare votes without waiting for each committee's quorum | `TestTheLeaderWaitsForAQuorumOfEachEndorser` and 11 more | Caught |
| 6 | The next epoch begins early although the roster changes | `TestAnEpochBeginsBeforeTheLastIsSealedUnlessTheRosterChanges` and 1 more | Caught |
| 7 | The writer lets one seal vouch for history across a change of roster | `TestRosterChangesAreFollowed` | **Missed** |
| 8 | A mark in a draft shares its lists of frozen accounts and profiles with later work | `TestWorkAheadOfTheSealChangesNothing` | **Missed** |
| 9 | Work ahead is kept for a header that is a nanosecond past a deadline | `TestADraftMovesToExactlyTheTimesAtWhichItHolds` and 3 more | **Missed** |
| 10 | A linked hold that is taken back still counts against its quota | `TestLinkedTransfersPostTogetherOrNotAtAll` | Caught, in `payments` only |

**The tests caught ten, and the seeds five.** None survived both. Bug 2 is the seeds' worst miss, since it lets a lying
leader replace a header that may have been sealed. More seeds were not tried.
