# A paid payment under a later date got `DT01`

Date: 2027-01-09. Commit: 0d4db6c. Status: current.

**Found by** a model that read the code. The rejection did not say that the identifier had been paid, so a bank could have refunded its customer.

**Cause.** The settlement date is part of a transaction, so this was another one under a used identifier. Its own fault came before `AM05`.

**Fix.** `AM05` comes before a later day. `ACSC` was not chosen: tomorrow's payment under a reused `TxId` would then pass for paid.

**Test.** `TestTheAdviceOfARejectionPaysNoRowTwice`.

**Cost.** A transaction that got `DT01` gets `AM05` once its correction is logged.
