# 894: two files of one restart order split the fleet (open)

Date: 2027-01-10. Commit: 5151f1b8. Status: current.

**Found by** a model that [tested restart orders](../testing-restart-orders.md). One that reviewed the design named the fix.

**How it showed.** Operators run `amend order` twice on one proposal, with different approvals, and hand out both files. Neither order may get a quorum, and the log stays stopped.

**Cause.** `Approved` takes a threshold of whichever approvals it is given (`internal/service/founding/amend.go`). The roster's hash covers those, and votes are signed under that hash.

**Status: open.** So far only the message has changed, which says to send every operator the very same file.

**The fix to try.** Have the proposal name its approvers, and take just those.

**Test.** `TestOneProposalMakesOnlyOneOrder` is expected to fail. Two sets of one proposal's approvals give two orders. It does not run the split fleet.
