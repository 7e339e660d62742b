# 1020: an inquiry about a rejected onward payment got the ACSC of the incoming one

Date: 2027-01-10. Commit: 5151f1b8. Status: current.

**Found by** a model that tested the clients. A bank passed a payment on with the UETR and the `ClrSysRef` or `MsgId` that it came with. That was rejected, and an inquiry that quoted it got `ACSC`.

**Cause.** The position replaced the payment that the UETR had found, and both payments had that key. A recall of the onward payment got `AG09` in the same way.

**Fix.** If the bank's own payment may have been sent with that position, both are candidates, and the one that fits all that is said is taken. If both do, the inquiry gets `PDNG` `AG09`.
A recall, and an inquiry with an identifier and the bank's own `OrgnlMsgId`, never mean a payment that came. That also covers an onward payment that is not logged yet.

**What is left.** If the onward payment is not logged, and the inquiry says only what is true of the incoming one too, it gets that one's status.

**Tried later:** an inquiry that gives a UETR never means a payment that came. That is one condition in `receivedOrPassedOn`, and the inquiry then got `PDNG` `AG09`.
So does every inquiry about an incoming payment that quotes its UETR beside its position, for ever, and the guide of 5151f1b8 lets a program send those. It was not kept.
No rule can tell the two apart. The inquiries have the same bytes, and the onward payment has reached no gateway, so the gateway's state is the same too. The reply's `ClrSysRef` does say which payment it is about.

**Test.** `TestAPaymentThatIsPassedOnIsNotTakenForTheOneThatCame`.

**Cost.** An inquiry about an incoming payment that gives its UETR with an `OrgnlMsgId` that was never delivered now fits nothing.

**Expected to fail.** `TestAnOnwardPaymentThatIsNotLoggedIsNotCalledSettled` shows the `ACSC` for an onward payment that is not logged.
