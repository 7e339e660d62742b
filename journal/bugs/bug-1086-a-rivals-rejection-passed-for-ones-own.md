# 1086: a TxId that got RJCT was paid later, if its UETR was rejected at the same time

Date: 2027-01-10. Commit: 5151f1b8. Status: current.

**Found by** a model that tested the fix of [825](bug-825-a-rejected-uetr-was-paid-later.md), with two smaller faults of inquiries, 1087 and 1088.

**How it showed.** A `TxId` that had got `RJCT` was paid later, if its UETR had been rejected at the same time.

**Cause.** All rejections with one key and one code are the same entry, so a chain's last result could be a rival's while its own claim was not logged.
An inquiry gave its `RJCT` whatever it quoted only for a gateway's rejection, and not for the ledger's. A `ClrSysRef` that was passed on was compared as text, so leading zeros hid it.

**Fix.** A chain counts as logged only if its claims stand just before its end. An inquiry treats both kinds of rejection alike, and positions are parsed in one place.

**Test.** `TestARejectionHoldsForEachOfItsIdentifiers`, and `TestAPaymentThatIsPassedOnIsNotTakenForTheOneThatCame`.

**Cost.** None.
