# An answer that did not fit its payment got `ACSC`

Date: 2027-01-08. Commit: e0575b3. Status: current.

**Found by** a model that tested the fixes. It had a wrong sum, or named another kind of message, and the payment was settled.

**Cause.** The fix of 226 let an ended payment's status stand for every such answer.

**Fix.** They are rejected, unless the network began with protocol 3, where c7b185c may have logged them. A mere question is always rejected.

**Test.** `TestInstantPayments`, part "checks that are new".

**Cost.** None.
