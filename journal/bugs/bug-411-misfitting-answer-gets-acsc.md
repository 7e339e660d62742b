# An answer that did not fit its payment got `ACSC`

Date: 2027-01-08. Commit: e0575b3. Status: current.

*A misfit now gets `PDNG` in place of `RJCT`, and what was left is no longer a fault: see [one verdict](../one-verdict.md).*

**Found by** a model that tested the fixes. It had a wrong sum, or named another kind of message, and the payment was settled.

**Cause.** The fix of 226 let an ended payment's status stand for every such answer.

**Fix.** They are rejected, unless c7b185c may have logged them. The first fix excused every network that began with protocol 3. There, answers now take other keys than those of c7b185c, so the end of a hold shows who may have logged it. A mere question is always rejected.

e0575b3 used the keys of c7b185c. But c7b185c cannot have logged anything after the first switch, so the header of the hold's end now decides for those.

**Left, with no fix.** An answer that misfits a payment which either settled under protocol 3 gets that payment's status. An acceptance has no digest, so the log has the same bytes whether c7b185c took this very misfit or a sound answer.
In the first case the retry must keep its `ACSC`. The same holds if no validator has that header's block any more.
Rejecting every such misfit is what e0575b3 did, and is bug 226. `PDNG` for both would withhold the first answer of the true retry for ever. The part "after a sound answer" of the first test below is expected to fail.

**Tests.** `TestAcceptancesThatAnOlderReleaseMayHaveLoggedKeepTheirStatus`, and `TestInstantPayments`, part "checks that are new".

**Cost.** Such a misfit asks a validator for one receipt.

The first test was seen to fail without the fix.
