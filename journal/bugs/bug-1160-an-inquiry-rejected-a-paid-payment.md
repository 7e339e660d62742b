# 1160: an inquiry gave a paid payment the rejection of a later one

Date: 2027-01-10. Commit: 9560faa2. Status: current.

**Found by** a model that tested the fix of [1141](bug-1141-an-inquiry-hid-a-paid-txid.md). After a tagger was lost for good, a paid `TxId` was used again and rejected. An inquiry about the first payment then got `RJCT AM05`.

**Cause.** That fix dropped a condition, so a payment whose memo could not be read counted as one that does not fit.

**Fix.** Such a payment may fit, so no other entry's rejection answers for it.

**Test.** `TestALaterRejectionOfAForgottenTxIdIsNotThatOfItsPayment` fails without it.

**Cost.** None.

**Without a UETR** the same showed as [1281](bug-1281-a-forgotten-txid-got-a-later-rejection.md).
