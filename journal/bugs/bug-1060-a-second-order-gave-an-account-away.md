# 1060: a second order, which followed the first, gave an account's number away

Date: 2027-01-10. Commit: 1291c4ac. Status: current.

**How it showed.** A model that tested the fix of [806](bug-806-an-order-gave-an-account-away.md) restored the same backups twice. The first opening under each order got the same number, and a repeated payment went to the second customer.

**Cause.** An order closed one quota from the kept header. The void order's log had begun beyond that.

**Fix.** The ledger adds the counts of the void orders, as it does for positions.

**Test.** `TestNothingNewPassesForSomethingLost` now also loses a known order's whole log.

**Cost.** An order that replaces another takes the memory of both.
