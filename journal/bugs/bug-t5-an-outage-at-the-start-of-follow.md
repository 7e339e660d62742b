# T5: `--follow` did not outlast an outage that it started in

Date: 2027-01-05. Commit: 0305e46. Status: current.

**How it showed.** The guide says that `--follow` outlasts outages. Started in one, it exited with 1 after `--patience`.
An independent review of money and audits found it.

**Cause.** Only the wait for a block was without end, and not the first question of how long the log is.

**Fix.** A follower asks until somebody answers. If it is interrupted before that, it exits with 1, where it called an empty log correct.

**Tests.** `TestAFollowerThatStartsInAnOutageOutlastsIt` and `TestAFollowerThatHasHeardNobodyCallsNothingCorrect`.

**Cost.** A follower with a key that no validator accepts waits too.

**Tried by another.** By reading, and by the tests under the race detector. An interrupted follower needs no quorum, but claims only the position that it prints. Nothing broke.
