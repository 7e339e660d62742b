# A search by UETR missed a payment that was passed on

Date: 2027-01-08. Commit: e0575b3. Status: current.

**Found by** a model that checked a record of clients' requests. It listed only the payment that had been received.

**Cause.** A UETR that is made from a position was not also looked up as a key.

**Fix.** It is looked up as both.

**Test.** `TestInstantPayments`, part "searches".

**Cost.** None.
