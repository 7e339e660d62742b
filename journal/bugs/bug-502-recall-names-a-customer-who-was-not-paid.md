# The recall of a misdirected payment named a customer who was never paid

Date: 2027-01-09. Commit: 0d4db6c. Status: current.

**Found by** a model that read the code. A bank could have taken the money back from that customer.

**Cause.** Deliveries and statements leave out the customer's account if the money went to no settlement account. A camt.056 kept what its sender said in `OrgnlTxRef`.

**Fix.** It shows only the account that got the money, as those do.

**Test.** `TestInstantPayments`, in its part on misdirected holds.

**Cost.** None.
