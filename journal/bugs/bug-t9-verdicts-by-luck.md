# T9: five verdicts by luck, three of them faults of the product

Date: 2027-01-10. Commit: 0d41f926. Status: current.

**How it showed.** The race detector failed `TestNewHoldsBetweenOldOnesGoAtTheirPayeesPace` in one run of CI, after others in which it had passed. Run alone, it failed 16 times in 30.
So the other tests were repeated alone too, each in a fresh process, with two to eight threads, on a crowded machine.

| Test | Failed | Cause | Change |
|---|---|---|---|
| That one | 16 of 30 | A call with standbys left its watcher running, which still used the caller's transport. The fixture also changed its maps without its lock | **The call waits for its watcher.** That alone gave 100 passes in 100. `TestNoQuestionAboutHealthOutlivesItsCall` requires it, and the fixture takes its lock |
| `TestAnUnlabelledJournalThatWasMovedIntoPlaceIsDoubted` | 6 of 2,000 moves | A rename reads the clock for the directory, and again for the file. The check required the directory's time to be no earlier, so **it missed a real move** if the clock ticked between them | It allows 100 ms, and then missed none of 4,000. `TestAMoveIsNoticedThoughTheClockTicksDuringIt` requires it. The first test waits longer, so that its new modes come after that time |
| `TestOldBlocksOfAnotherLogStopTheStore` | Once, in its fifth run | It slept for one period of the scrub, and so woke with it. The scrub found the planted blocks, and rightly stopped the store, while the test was still setting up | Every such sleep in the store's tests ends 1 ns sooner. Of the two orders that luck allowed, that gives the scrub less time |
| `TestALargeFleetGivesItsWitnessesInTheTimeOfALookUp` | 1 of 330 | The race detector crashed. Go 1.26 gives all timers of a bubble one context of the detector, and two threads can use it at once (golang/go#78156) | Under the detector, CI gives tests in simulated time one thread. Without it they still get several |
| `TestAFleetThatIsSlowDeposesNobody` | 4 of 97 | **The log sealed blocks and ordered nothing, for good.** See below | A stalled committee with no stand-in proposes no later than its round is due. `TestAStalledCommitteeProposesNoLaterThanItsRoundIsDue` requires it |

**The livelock.** After a stall, the only committee's certificates came sooner than the seal's leader was used to, so its members learned to propose 21.6 ms after a round was due. Then one slot was fenced, and the committee counted as stalled.
The seal's leader waited for a stalled committee only as long as batches had lately taken, 17.8 ms. So each slot was sealed before anyone proposed. Only an ordered slot moves the first number, and only a batch the second, so neither moved again.
Views and epochs changed nothing, since every member had learned the same. A committee with a stand-in escapes by its head start, so it is left as it was. A longer wait would have made every dead committee cost more.

**What the slack for a move costs.** A new owner or mode now looks like a move if it comes within 100 ms of a write to the directory. That costs a catching up, and no answer. A clean stop of 537f0ad did not write the folder's own directory in a trial.

**Options for the detector's crash.** Running a crashed package again would hide a crash of the product that looks like it. Changing only the one test would leave every other with many goroutines exposed.
A search of the text for such tests missed 41, which reach a bubble through a helper. Eight of them run under the detector, though none had crashed. So `test/bubbles` now follows every name in the source.
One entrance to all bubbles, which would take the threads away by itself, was not built: it would also take them from tests with real clocks that run in parallel.

**What found nothing else.**

| Tests | Runs |
|---|---|
| The 411 with real clocks, in files that changed since 537f0ad | Each at least once, and the quick ones hundreds of times. The slowest have had only that run and CI's |
| The 183 in simulated time | Over 7,000 processes. Those of whole programs also ran at random times of day. Each of those had only tens of runs, so a rate of one in a hundred could be left |
| The 24 fuzzers | 50 s each, where CI gives 10 |
| The TypeScript package's 160 that need no network | 8 each |
| The protocol's own, outside the simulator | Twice each, with a counter in every block of code. The 35 whose counts differed then ran 1,600 times |

Those 35 use a real store, whose segments end at random, or range over a map, or have parallel parts that lose counts. None printed anything different.

**Wrong guesses.** The first race looked like the fixture's alone. The times of a rename were thought to be equal: in 5,000 renames by one process they were, and they differed only beside 50 busy processes.
