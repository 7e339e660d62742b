# 1442: one forgotten rejection kept `pay` from paying a file's lost rows

Date: 2027-01-10. Commit: afa3d460. Status: current.

**Found by** a model that tested the clients on real processes. After a restart order, a CSV had a rejected row whose key was beyond the gateway's horizon. Every run submitted nothing, and advised another.

**Cause.** [The look-up of such a row](bug-1123-pay-withholds-a-paid-row.md) took 410 `beyond_horizon` for a failure.

**Fix.** The row is `forgotten`, and the others go on. It is not `withheld`, which would say that it is not paid. It is sent to no gateway, since a standby without a horizon would pay it if the order gave up its rejection.

**Test.** `TestAForgottenRowThatWasTurnedDownHoldsUpNoOther` failed without the fix.

**Cost.** None.
