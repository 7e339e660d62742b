# A rejected recall was delivered

Date: 2027-01-09. Commit: 2e56cfb. Status: superseded by [one verdict](../one-verdict.md).

**Found by** a model that tested the clients. The recall of a payment that was still pending got `RJCT` `AG09`. Its copy at another gateway got `ACTC` once the payment was logged.

**Cause.** That no payment fits was taken for a fact, and the rejection was not logged.

**Fix.** It is logged for good, as in [225](bug-225-rejected-and-then-paid.md). Returns and answers to recalls that fit nothing, and recalls under protocol 3, get the fence of [416](bug-416-rejected-and-paid-by-a-waiting-copy.md).

**Test.** `TestNoWaitingCopyTakesEffectAfterARejection`.

**Cost.** An entry for each such rejection. A recall that came too early needs a new identifier.

The test was seen to fail without the fix.
