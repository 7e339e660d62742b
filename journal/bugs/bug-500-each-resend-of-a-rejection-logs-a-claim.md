# Each resend of a rejected transaction logged another claim

Date: 2027-01-09. Commit: 0d4db6c. Status: superseded by [one verdict](../one-verdict.md).

**Found by** a model that read the fix of [416](bug-416-rejected-and-paid-by-a-waiting-copy.md).

**Cause.** A rejection always claimed the next fence. So a sender that repeated a faulty message grew the log, and each later copy searched through all of those claims.

**Fix.** A rejection that finds its fence closed, after catching up, logs nothing.

**Test.** `TestADelayedCopyOfWhatWasRejectedTakesEffectOnlyIfItIsSentAgain` counts the entries, and was seen to fail without the fix.

**Cost.** None.
