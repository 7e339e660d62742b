# 883: false returns hold up a payee's events, without a horizon too (open)

Date: 2027-01-10. Commit: 5151f1b8. Status: current.

**Found by** a model that tested the system at its limits.

**How it showed.** One processor sent 150,000 transfers a second for 30 s, each with an earlier position in `returns`. That is under a third of its quota.
The payee's stream fell behind by 1.6 s in every second, and another payer's events came up to 46 s late, with half of the cores idle. That was so in 3 runs of 3. Without `returns`, no event was late.
No one member is supposed to be able to cost the others without bound.

**Cause.** A stream has each return judged in turn, by `ScreenReturn` (`client/false_returns.go`). That reads the named position from the history's files, which took 19 µs, where a plain event took 0.9 µs.
So a stream carries about 50,000 a second. The allowance of [291](bug-291-false-returns-hold-up-events.md) applies only to payments that the history lacks.

**Status: open.** No fix has been tried.

**The fix to try.** Look up the positions that a whole page names together, in order and on several cores. Applying the allowance to every payment would also do, but a gateway without a horizon promises to check every return.

**Test.** `TestFalseReturnsOfRecentPaymentsAreScreenedAsFastAsTheyCome` is expected to fail. It runs in simulated time, in which only look-ups take any, and the flood of 100 ms takes 285 ms.
The 19 µs is the finder's measurement, so a fix that only makes each look-up cheaper must measure that again.
