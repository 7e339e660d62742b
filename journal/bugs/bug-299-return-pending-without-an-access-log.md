# A return was pending while the access log failed

Date: 2027-01-08. Commit: e0575b3. Status: current.

**Found by** a model that tested access. Other submissions got 503, so only returns did not turn to a standby.

**Cause.** The errors of returns were dropped.

**Fix.** If none of a message's returns was submitted, the caller gets the error. That holds for 429 too.

**Test.** `TestInstantPayments`, part "a return without an access log".

**Cost.** None.
