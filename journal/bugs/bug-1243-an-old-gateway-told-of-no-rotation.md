# 1243: an old gateway told of no lost rotation

Date: 2027-01-10. Commit: c05cbc74. Status: current.

**Found by** a model that tested the fix of [545](bug-545-a-lost-rotation-hides-a-second-log.md).

**How it showed.** A gateway of 5151f1b8 had seen a rotation, and ran while the order was proposed. Nothing warned, and the former key paid after the order.

**Cause.** That program does not name its key in an introduction, and its silence looked like that of a gateway with nothing to tell. The guide did not say when to upgrade it.

**Fix.** Certificates now have a mark that earlier ones lack. `/plan` lists the processors that are connected without it, and `amend propose --restart` refuses until each is upgraded, or the proposer decides on its key.
Suspending them unasked was not built: most have rotated nothing, and would be shut out by a proposal that looks like any other.

**Cost.** Gateways must be upgraded before the proposal. An order switches to protocol 7, so they had to be soon afterwards. A processor can hold up a proposal by running an old program, until the proposer names it.

**What is left.** An old gateway that has been restarted has only its new key, and is refused. Nothing says whose it is, so it counts as not started, as in 545.

**Tests.** `TestNoOrderPassesOverAGatewayThatCannotTellOfALostKey` and `TestAClientThatWouldNotDisownItsKeyIsListed` fail without the fix.
