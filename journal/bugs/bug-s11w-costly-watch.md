# S11w: a full watch made each overdue bundle costly

Date: 2027-01-05. Commit: 0305e46. Status: current.

**How it showed.** Long outages in the simulator spent three quarters of their time in one function of the mempool.
Who found it was not recorded.

**Cause.** To make room among a processor's watched bundles, a member added up their work again for each one that it looked at. With the largest quota, one more small bundle then took
12 ms of its loop, against 0.04 ms. Any processor could do that to a whole committee.

**Fix.** The sum is made once.

**Test.** `TestAFullWatchDoesNotMakeEachBundleCostly`.

**Cost.** None.

**Tried by another.** The fix holds, but its test failed by luck, in 14 runs of 20. It compared a full watch with an empty one, and honest work alone makes that 20 to 30 times
as long. It now compares with one that is half full: 2 to 7 times as long with the fix, 245 times without it, and the limit is 50.
That yardstick misses a cost that grows as the square before the watch is full: with one planted, a bundle took 16 ms and the test passed.
