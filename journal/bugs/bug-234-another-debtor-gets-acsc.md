# A pain.001 of another debtor got the first one's status

Date: 2027-01-08. Commit: e0575b3. Status: current.

**Found by** a model that tested the ISO 20022 connector. Two files had one UETR and different debtors. Both got `ACSC`, and one was paid.

**Cause.** The digest covers the transaction, and a pain.001 has its debtor and its time in `PmtInf`.

**Fix.** The debtor's account, bank, name and `Id`, and the ultimate debtor's, are compared with the logged memo, which has always had them. `ReqdExctnDt/DtTm` is kept in the memo's padding, which older gateways skip. For a memo without it, only a time over 14 hours after the logged one is another transaction. A first version kept the time in its header's zone, and allowed a minute. A tester showed that it rejected a paid file under another header. A wider digest was rejected, since gateways of different releases would call each other's payments duplicates.

**Test.** `TestWhatTellsOneTransactionOfAFileFromAnother`, and `TestInstantPayments`, part "others under one UETR".

**Cost.** Ten bytes of the memo, for a file with a time.
