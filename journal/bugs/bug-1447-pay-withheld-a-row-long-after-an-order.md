# 1447: `pay` withheld a corrected row long after an order

Date: 2027-01-10. Commit: 2cb60870. Status: current.

**Found by** a model that tested the clients. On a log that had once had an order, a row of a pain.001 got `conflict`. With a new `InstrId` it was `withheld`, though no order had come between.

**Cause.** A result without a position counted as older than any order.

**Fix.** [The file of identities](bug-1123-pay-withholds-a-paid-row.md) says after which order such a result came. A first fix left out rows that have a UETR. One that it does not have still counts as old.

**Test.** `TestARefusalWithoutAPositionWithholdsOnlyAfterALaterOrder` failed without the fix.

**Cost.** None.
