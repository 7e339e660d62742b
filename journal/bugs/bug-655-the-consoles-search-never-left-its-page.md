# 655: the console's search never left its first page

Date: 2027-01-09. Commit: d79a3ef. Status: current.

**Found by** a model that tested the fix of 306. Of 50 holds that were found by the reference of their acceptances, at two gateways, 30 were never shown.

**Cause.** Gateways page such a hold by its end, and the console cut its own page by the holds' positions.

**Fix.** It orders and cuts by the position at which a gateway lists each payment.

**Test.** `TestHoldsThatAreFoundByTheirEndsAreAllShown` fails without the fix.

**Cost.** None.
