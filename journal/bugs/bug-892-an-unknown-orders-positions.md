# 892: an order that did not know of an earlier one used its positions again

Date: 2027-01-10. Commit: 5151f1b8. Status: current.

**How it showed.** It was a known issue. A model that reviewed the design suggested a date.

**Cause.** The gap followed only from the order's position and the orders that it knew.

**Fix.** An order of protocol 7 has a date, and leaves out two million more positions, and 64 more generations, for each second. So it begins beyond whatever a log can have reached under an earlier order.
The seconds count from the kept log's own last order, so that gaps do not add up twice. Positions stay below 2^53 for a century.

**Test.** `TestNothingNewPassesForSomethingLost` has orders that forget the one before.

**Cost.** Positions after an order are larger: about 6 × 10^13 for each year since 2027.

**Still open.** Two lost orders in a row, within days of the next, can still be ahead of it. No fix can mend that while the manual's two promises hold: each order leaves out 10^12 positions, and there is no other gap.
An order that knows of no lost one begins at some position P. In another run, which its proposer cannot tell from that, enough lost orders came first for their last log to begin beyond P. The new log has no gaps, so it comes to those positions in time. See also [806](bug-806-an-order-gave-an-account-away.md).
