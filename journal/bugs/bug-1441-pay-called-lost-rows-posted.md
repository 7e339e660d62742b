# 1441: a run of `pay` that outlasted an order called lost rows posted

Date: 2027-01-10. Commit: afa3d460. Status: current.

**Found by** a model that tested the clients on real processes. A run with a long `--wait` went on after a restart order, and ended with "20000 of 20000 rows posted" and the exit code 0. The order had given up 5,910 of them.

**Cause.** A row's result was final for the whole run. The watch for orders only withheld rows that had no result yet.

**Fix.** Once every row has a result, the run looks for an order since its start: in its rows' positions and, if it has taken 5 s, by asking the gateway. It then takes back each payment from before the order, and sends those rows again,
as a second run would. A row that was turned down is not sent again.

**Also considered.** Ending with an error would leave results that say `posted` of rows that are not.

**Test.** `TestARunThatOutlastsAnOrderCallsNoRowPostedThatWasGivenUp` draws the orders and their losses from a seed, and failed without the fix.

**Cost.** One more seal at the end of a run of over 5 s. If the outage has outlasted the gateway's horizon, such rows end as `forgotten`, without their positions.
