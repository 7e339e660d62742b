# 1446: after an order, a gateway that had been cut off paid a rejected key

Date: 2027-01-10. Commit: be49c5a3. Status: current.

**Found by** a model that tested the clients on real processes. A caller left a transfer with a gateway that was cut off, and turned to the standby, which rejected it. The bill was paid under a new key, and an order gave up both.
The first gateway then submitted its copy, which was posted beside the replacement.

**Cause.** [An order frees rejected keys](bug-807-restart-order-pays-a-rejected-key.md), and a client went on with all that was pending. It cannot tell a cut from a stall, nor whether the order has given anything up.

**Fix.** At an order, the client withdraws each `Commit` with transfers that came before it, and whose caller waits no longer. The gateway drops the messages in its queue. A caller that still waits has asked no standby, so its entries go on.

**Also considered.** Withdrawing all entries would end a waiting `Commit` with `ErrPending`, and a `Submit` too, which programs do not expect.

**What is left.** `Submit` has no wait, so its entries go on. So does a request that a gateway reads only after the order, as when it was frozen, and one at a gateway of 5151f1b8.
A client that has yet to reach the present cannot tell an old order from a new one by what it knew. The first fix dropped its entries at any, and a model that tested it lost the pending transfers of each gateway that started
without the order in its anchor. `TestAnOrderFromBeforeAClientsStartDropsNoTransfer` shows that. Such a client [goes by the order's date](bug-1509-a-gateway-that-began-cut-off.md).

**Test.** `TestNoCopyThatItsCallerHasLeftIsPaidAfterAnOrder` has a transfer, a memo and a message, and failed without the fix.

Two later suspicions did not show on real processes. A retry that still waits behind a dropped copy is committed, and a writer that was cut off does not pay a copy that was forwarded to it.

**Cost.** A transfer that was answered `pending` before an order must be sent again, as after a gateway's restart.

**Expected to fail.** `TestNoCopyThatWasGivenToSubmitIsPaidAfterAnOrderHasFreedItsRejectedKey` shows the entry of a `Submit` that is logged.
