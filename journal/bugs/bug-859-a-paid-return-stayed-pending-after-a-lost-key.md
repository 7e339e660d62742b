# 859: after a key was replaced, a paid return stayed pending

Date: 2027-01-10. Commit: 5151f1b8. Status: current.

**Found by** a model that tested ISO 20022 on real processes. A paid return that quoted `OrgnlTxId` got `PDNG` for ever, though the gateway had its tagger. So did a recall that quoted a customer's IBAN.

**Cause.** The gateway gave up when it could not compare the quotation with the payment's memo, and never looked the return's own key up.

**Fix.** As in [808](bug-808-a-logged-transaction-was-judged-afresh.md): that only keeps a new transaction from being submitted.

**Test.** `TestASettledMessageKeepsItsStatusAndItsDelivery`.

**Cost.** None.
