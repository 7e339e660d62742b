# A return under a corrected header got `AM09` for ever

Date: 2027-01-09. Commit: a8b6240. Status: superseded by [one verdict](../one-verdict.md).

**Found by** a model that tested the fix of [416](bug-416-rejected-and-paid-by-a-waiting-copy.md). That fix caused it.

**Cause.** The claim that opens a fence went the way of returns, which refuses a chain that has none.

**Fix.** It is submitted as any other claim is.

**Test.** `TestADelayedCopyOfWhatWasRejectedTakesEffectOnlyIfItIsSentAgain` now has a return.

**Cost.** None.
