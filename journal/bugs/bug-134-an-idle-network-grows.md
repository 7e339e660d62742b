# 134: an idle network fills its disk (open)

Date: 2027-01-09. Commit: f26f265. Status: current.

[A measurement](../idle-log.md) showed an idle `tidewater dev` growing by about 1.8 GB on its first day. An idle log still seals headers. Each of its 28 validators keeps 22 MB of those a day, and 36 MB of shares.

**Cause.** A seal opens only the next second's rounds. So the log must go on sealing if a payment is to find an open slot.

**The attempt.** In code that was not kept, no header is owed without work until the epoch ends. In 40 simulated idle seconds it sealed no block, against 39.
But the next payment was never logged, where it had taken 0.24 s: every round that was open had long passed. Clients also take a log that stands still for one that they have lost.

A fix needs a way to wake the log, in the rules of agreement and in every client. Shares of packed blocks would save about half, and are another format. Neither was built.

**Test.** `TestAnIdleLogHardlyGrows` is expected to fail.
