# A bank was told to credit a customer for money that went elsewhere

Date: 2027-01-08. Commit: e0575b3. Status: current.

**Found by** a model that tested the ISO 20022 connector. A hold named a customer's IBAN and an undeclared account. After an acceptance in JSON it was delivered with that IBAN, and the camt.053 had it too.

**Cause.** Only plain transfers had the customer's account taken out.

**Fix.** Every misdirected payment has, in a delivery and in a statement.

**Test.** `TestInstantPayments`, part "misdirected holds".

**Cost.** An old payment loses its IBAN if it is read again at a gateway that does not declare its account.
