# 1281: a payment with only a forgotten TxId got the rejection of a later one

Date: 2027-01-10. Commit: f5e8dba1. Status: current.

**Found by** a model that tested the fix of [1160](bug-1160-an-inquiry-rejected-a-paid-payment.md). With `--forget-lost-identifiers`, a paid `TxId` was used again and rejected. An inquiry by that `TxId` then got the rejection, and so did a copy of the paid message.

**Cause.** The gateway doubted a `TxId` only if it found nothing under it. What it finds under the present tagger does not show that nothing is under a lost one.

**Fix.** It cannot find the first payment, but it knows that a tagger is lost.

- An inquiry by only a `TxId` then gets `PDNG` `NARR` in place of any rejection, be that the gateway's, the ledger's or the payee's.
- A transaction without a UETR whose mark is logged under the lost key stays `PDNG` `NARR`, though another has taken its identifier since.

**Cost.** While a tagger is lost, the reason for a true rejection must be asked by the UETR or the position, or by sending the transaction again.

**Test.** `TestAPaymentWithOnlyAForgottenTxIdNeverGetsALaterRejection` fails without either half.
