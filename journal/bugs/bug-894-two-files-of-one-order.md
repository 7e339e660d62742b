# 894: two files of one restart order split the fleet (partly open)

Date: 2027-01-10. Commit: 5151f1b8. Status: current.

**Found by** a model that [tested restart orders](../testing-restart-orders.md). One that reviewed the design named the fix.

**How it showed.** Operators run `amend order` twice on one proposal, with different approvals, and hand out both files. Neither order may get a quorum, and the log stays stopped.

**Cause.** `Approved` takes a threshold of whichever approvals it is given (`internal/service/founding/amend.go`). The roster's hash covers those, and votes are signed under that hash.

**Fix.** A proposal names the approvers of its order (`founding/approvers.go`), and `amend order` takes just those. `propose --approver` names them at the start, as the guide now does. Otherwise the first `amend order` writes them into the proposal's file.

| Other option | Why not |
|---|---|
| Leave the approvals out of an order's hash | Built, as [a patch](../twins-of-an-order.patch). With half of four validators on each twin, the log went on for 9 blocks and stopped; with one order it had 39 by then. A wiped validator did not rejoin. The likely cause, which was not isolated: their bytes are also in each checkpoint's manifest and in a coded volume, on which all validators must agree. Leaving them out there too would let a liar pass on false approvals under a true hash |
| Name the first threshold of operators by default | After a disaster some are missing, and the steps of 5151f1b8 take any threshold |
| Put the names into the signed terms | It changes the protocol, and still lets one operator make twins by signing twice |
| Have validators move to the twin with the lower hash | One that has voted cannot, and gateways' anchors would still differ |

**Cost.** If a named operator cannot approve, the order must be proposed again.

**Still open.** Two people who each make an order from their own copy of a proposal that names nobody. The command warns of that.

**Tests.** `TestOneProposalMakesOnlyOneOrder` draws the approvals at hand, and that case of it is expected to fail. `TestAnOrderSuspendsTheProcessorsWhoseRotationsAreLost` runs the command twice.
