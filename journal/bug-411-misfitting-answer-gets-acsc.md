# An answer that did not fit its payment got `ACSC`

Date: 2027-01-08. Commit: e0575b3. Status: current.

**Found by** a model that tested the fixes. It had a wrong sum, or named another kind of message, and the payment was settled.

**Cause.** The fix of 226 let an ended payment's status stand for every such answer.

**Fix.** They are rejected, unless c7b185c may have logged them. The first fix excused every network that began with protocol 3. There, answers now take other keys than those of c7b185c, so the end of a hold shows who may have logged it. A mere question is always rejected.

**Left.** On such a network, e0575b3 used the keys of c7b185c, and an acceptance has no digest. So an answer that misfits a payment which either has settled gets that payment's status.

**Tests.** `TestAcceptancesThatAnOlderReleaseMayHaveLoggedKeepTheirStatus`, and `TestInstantPayments`, part "checks that are new".

**Cost.** None.

The first test was seen to fail without the fix.
