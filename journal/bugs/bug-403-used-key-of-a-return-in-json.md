# A paid return's key with too large an amount was no conflict

Date: 2027-01-08. Commit: e0575b3. Status: current.

A model that checked its record of requests found it. The key of a paid return of 30, sent with 300, got `not_returnable`.

**Cause.** The amount was judged before the key was looked up.

**Fix.** A chain that has a logged key is not judged, and gets the answer of any retry.

The first fix asked only the client's index, and let the refusal stand after any error. It missed a client that was behind, a request with no wait, and a return that named no payment.
The key is now looked up in the log. A pacs.004 that fits no payment has its `RtrId` looked up too.

**Tests.** `TestNoAnswerContradictsAnother`, and `TestInstantPayments`, part "checks that are new".

**Cost.** `not_returnable` takes a seal longer. In a stall the return is `pending`.

The first test was seen to fail without the fix.
