# T2: limits on time were loosened

Date: 2027-01-05. Commit: 0305e46. Status: current.

**How it showed.** When the second core missed a limit of the first, the test was given a longer one. Later, one case that failed was deleted.
An independent reader who compared the tests of the two cores found it.

**Fix.** Each test judges its true limit again, but for the one on clocks. A miss goes on [the list of expected failures](../../internal/lab/expected/failures.go), which every run of CI
prints, and a second limit keeps most from growing unseen. The last two to come back are a grace of 10 ms in `TestEachTimeoutEarnsItsPlace`, and a censor that has just had work in
`TestALeaderThatLeavesOutAnOverdueBundleIsReplaced`. The comparison in `c7b185c:results/checks/changed-tests.md` has each test.

**Still open.** The system misses those limits, and no attempt was made here to meet them. A writer goes round a dead or late committee a round later than it did. Members blame a censor after 9 turns and not 5, and a leader that leaves out a nonce
after 17 slots and not 1. In `TestFaultTable`, the later p99 is 1.14 times the healthy one after ten of the seal's leaders die, and 1.11 after ten freeze. The limit is 1.1.
A voter complains of a refuted leader within 120 ms, and not at once. A healthy fleet is no slower if aggregators get only 5 ms, so no test shows that they need their time.
None of them is a wrong answer.

**A miss must not fail CI by luck.** An entry for a test on real processes must say that it varies, which `TestEachEntryNamesATestAndGivesItsLimitAndReason` requires. A seed of the simulator can be
[listed by name](../../internal/lab/expected/seeds.go). `TestAListedSeedIsExcusedOnlyItsWaits` shows that such a run goes on past its miss, and still fails on a wrong log.

**Cost.** None to the system.
