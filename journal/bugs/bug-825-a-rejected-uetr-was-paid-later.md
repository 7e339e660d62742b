# 825: a UETR that got RJCT was paid later

Date: 2027-01-10. Commit: 5151f1b8. Status: current.

**Found by** a model that tested ISO 20022 on real processes. A correction had a new UETR and a rejected `TxId`. It was told that nothing takes effect under its identifier, and a later payment under that UETR was made.

**Cause.** A rejection was told as soon as any one of a transaction's keys was taken. An inquiry looked at the `TxId` only if it had no UETR.

**Fix.** The free identifier first gets a rejection with the same code, also for `AM05`. That entry has the usual form, so gateways of 5151f1b8 honour it. An inquiry that finds nothing by its UETR tries its `TxId`.

**What failed.** At first a gateway that had lost a tagger spent a `TxId` that only looked free, and the payment that had it then got `AM05`. `TestALoggedKeyConfirmsNoGuessOfATxId` showed that. Such a gateway now spends only the UETR.

**Test.** `TestARejectionHoldsForEachOfItsIdentifiers` draws both identifiers from a few, at two gateways.

**Cost.** Such a rejection logs one or two entries, and is `PDNG` while the log is stalled.
