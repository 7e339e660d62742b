# A key got `forgotten`, and was then paid

Date: 2027-01-08. Commit: e0575b3. Status: current.

A model that followed up other testers' leads found it. A paused member held a bundle across a restart of its standby gateway, which then called the key `forgotten`.
A gateway without a horizon gave 404, and the member then passed the bundle on.

**Cause.** Only this run's bundles held `Forgotten` back, and a standby makes no swap at its start.

**Fix.** Until a swap of the writer's own has been logged, a forgotten key is queued like any other. The check after that swap answers it.

**Test.** `TestAKeyIsForgottenOnlyOnceAnEarlierRunsBundlesAreVoid`. It showed that a first try had missed the check of the queue before the swap.

**Cost.** The first forgotten key makes a standby the writer, and is pending in a stall.
