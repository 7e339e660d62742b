# 1341: a chain of returns that a rival had broken got no answer

Date: 2027-01-10. Commit: 583bc685. Status: current.

**Found by** `TestInstantPayments`, within an hour of that commit. Of six returns through two gateways, three stayed `PDNG` and were never answered.

**Cause.** Only the queue's copy of a waiter says whether its entry is a return, so it no longer equalled the first waiter. Two such comparisons had been mended, and the one for chains had not.

**Fix.** Waiters cannot be compared with `==` any more, so the compiler finds every such place.

**Test.** That one, in its part "two gateways".

**Cost.** None.
