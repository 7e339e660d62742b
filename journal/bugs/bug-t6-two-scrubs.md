# T6: a store that was loaded twice had two scrubs

Date: 2027-01-06. Commit: 0b86ed1. Status: current.

**How it showed.** `TestATrueNoteOfTheRosterStopsNoValidator` failed under the race detector. CI found it, on a slow machine. With six copies on three cores, 20 runs of 36 failed.

**Cause.** Each `Load` started a scrub, whose goroutine keeps its pace in fields that have no lock. The tests of stolen keys load a running store again, to see what state its disk gives.
That was nearly harmless while a scrub ended with its pass. Since D1e it wakes every five seconds for as long as the store is open, so any such test that lasted longer could meet the race.
A validator loads its store once, and was never affected.

**Fix.** Only the first `Load` starts a scrub. That one covers all that was on the disk, and the rest has been written by the same process. The tests of stolen keys are unchanged.

**Test.** `TestASecondLoadStartsNoSecondScrub` counts reads in simulated time, and fails without the fix, with or without the race detector.

**Cost.** None.

**Tried by another.** With a scrub planted in every `Load` again, `TestASecondLoadStartsNoSecondScrub` failed. Real validators that opened their stores again, in the runs for [D1g](bug-d1g-a-start-that-cannot-read-its-log.md), all became `complete`. Those were not race builds.
