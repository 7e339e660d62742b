# An inquiry got the status of another transaction

Date: 2027-01-08. Commit: e0575b3. Status: current.

**Found by** a model that tested the ISO 20022 connector, and one that tested from outside. An inquiry about a rejected return got the `ACSC` of the payment that was passed on under its UETR. One about a payment with a reused `TxId` got the first payment's.

**Cause.** `OrgnlMsgNmId`, `AccptncDtTm` and the dates were read and not compared.

**Fix.** Only a return fits pacs.004. An inquiry's `AccptncDtTm` must be the payment's, to the digits that it gives. An inquiry or a recall must not give a settlement date after the payment's. `OrgnlMsgId` is not compared, since a sender may repack.

**Test.** `TestInstantPayments`, part "inquiries about another".

**Cost.** An inquiry with such a wrong element gets `PDNG` `AG09`.
