# A repeated message stayed pending

Date: 2027-01-08. Commit: e0575b3. Status: current.

**Found by** a model that tested the ISO 20022 connector. It did if a transfer in JSON had used its UETR, or if it had 1,000 paid transactions from before the horizon.

**Cause.** Every memo that was not a message's was taken for one under a lost key. And only rejected entries were read ahead from validators.

**Fix.** A memo counts as another transaction's if it has a length that details cannot have, or opens as one from JSON. All entries that the history lacks are read ahead.

**Test.** `TestInstantPayments`, part "others under one UETR". The part "an unreadable memo" stood for a lost key with a memo in JSON, which is this bug. It has a raw memo of the length of details instead, and the same checks.

**Cost.** None. A raw memo of such a length still cannot be told from one under a lost key.
