# A paid return's key with too large an amount was no conflict

Date: 2027-01-08. Commit: e0575b3. Status: current.

A model that checked its record of requests found it. The key of a paid return of 30, sent with 300, got `not_returnable`.

**Cause.** The amount was judged before the key was looked up.

**Fix.** A chain that has a logged key is not judged, and gets the answer of any retry.

**Test.** `TestNoAnswerContradictsAnother`.

The fix costs nothing.
