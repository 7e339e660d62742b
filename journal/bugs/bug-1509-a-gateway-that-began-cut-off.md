# 1509: a gateway that began cut off paid a rejected key after an order

Date: 2027-01-10. Commit: 140bb2d9. Status: current.

**Found by** a model that tested the core on real processes. It was what remained of [1446](bug-1446-a-cut-off-gateway-paid-a-rejected-key.md) at a gateway that restarted while its link was down.

**Cause.** A client dropped nothing that had come before it first reached the present, since the order that it then learnt might have been an old one.

**Fix.** It drops such an entry if the order's date is later than the entry's coming, by its own clock.

**Test.** The case `from its start` of `TestOnlyWhatStopsMoneyOutlivesItsCallerAndAnOrder` fails without the fix.

**Cost.** A client whose clock is behind the date of an old order that its anchor lacks drops what its callers have left in its first moments. They must send that again, as any pending entry.

**What it rests on.** The order is of protocol 7, and so has a date. The client's clock is ahead by less than the time between the entry and the order's proposal.
