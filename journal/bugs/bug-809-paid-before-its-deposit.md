# 809: a `TxId` was paid before its tagger was deposited

Date: 2027-01-10. Commit: 5151f1b8. Status: current.

**Found by** a model that followed other testers' leads. A gateway could not reach one lane at its first messages. The deposit waited there, and the second message was paid by the other lane. The bank then lost its key and its folder, and paid that `TxId` again.

**Cause.** `Deposit` submitted and did not wait, so that a stall would hold up no request. But entries are logged in any order. The same held after every rotation.

**Fix.** `exchange.log`, by which every payment, return, recall and rejection leaves, calls `AwaitDeposit` after it has named them. That returns once the log has the deposit and the sign of every tagger that the gateway holds.
A sound transaction whose wait ends first joins the queue of a stall, so it is still submitted. Copies of logged transactions do not wait.

**Also considered.** Putting the deposit in the payment's chain: a chain has only transfers and claims. Letting payments with only a UETR pass: their memos carry a tag too, and one rule is simpler.

**Test.** `TestNothingThatATaggerNamesIsLoggedBeforeItsDeposit` draws the lane that is cut, faults, waits and crashes over three keys, and reads the order from an audit. All three seeds fail without the fix.
The tester's script required the early payment, so its replacement only requires that the `TxId` is paid once.

**Cost.** The first message under each key of the processor's or the authority's takes one more seal. While the deposit's lane is out of reach, all new messages stay `PDNG`, and their answers come up to 2 s after their waits.
