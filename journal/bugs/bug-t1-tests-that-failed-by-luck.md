# T1: four tests failed now and then

Date: 2027-01-05. Commit: 0305e46. Status: current.

**How it showed.** `TestLeadersAreReplaced` waited two minutes for a receipt from committee 1, and failed a whole run of CI.
`TestDeadCommitteeIsFencedAndOthersStandIn`, `TestAYieldLetsWaitingMessagesIn` and the independent check's `overload` failed more rarely.
CI found the first, and an independent review of tests that failed now and then traced all four.

**Was the system wrong?** Not by that run's last statuses. Validator 22 led committee 1, in view 0, and voted. No committee was stalled, the killed
leader's committee was in view 1, and all 27 survivors stood at one height, with 2,429 headers for 2,478 rounds. The run did not record where the writers sent.
So the old traffic was run again here, with a leader killed, for 45 s. Each of four writers had receipts from each committee in every 3 s. Each also leaned to
committees 0 and 3, or to 1 and 2, by up to eight to one. The cores were too busy for that to become a lock, so the lock as the cause of that run is still an inference.

**Causes.** A writer's bundles take turns between lanes, and the rounds between waves. With exactly one bundle in each round, the two stay in step, and
the writer meets half the committees. A committee that dies between prepare and commit is benched, and its slots are passed, not fenced, in the very window
that the second test watched. In the third, a reader that lost its core once made all later turns late. And a quick core logged over half of the fixed flood, which was then no overload.

**Fix.** Processor 0 sends the same transfers in irregular bursts, and a failure prints the receipts by processor and committee. The second test waits for the bench
to end. The reader catches up after each turn. A flood that was too small is followed by a larger one.

**Test.** Six faults were planted in the system, and the changed tests caught each (the verdicts in `c7b185c:results/checks/changed-tests.md`).

**What is left.** `TestOneThreadOutlastsASiege` times a wait, and so needs cores of its own. It failed once on three cores that also ran a sweep of the simulator and 28 other validators.

**Cost.** None to the system.
