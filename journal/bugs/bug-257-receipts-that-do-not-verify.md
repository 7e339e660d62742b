# Gateways and the console gave receipts that did not verify

Date: 2027-01-08. Commit: e0575b3. Status: current.

A model that played an operator found receipts that stayed `unconfirmed` for a minute. One that played a faulty member kept them so for good, and had the console give invalid ones.

**Cause.** Only the oldest block in memory was tested for a retired seal. The writer took a receipt that convinced only itself. The console kept a validator's list of amendments.

**Fix.** Each block is tested as it is used. A receipt that has not been issued again is the last resort, until more validators than may lie have given it, or 5 s have passed.
The console puts in the sealer's amendments.

**Test.** `TestNoKeptBlockOutlastsTheFleetThatSealedIt`, `TestALiarCannotKeepAReceiptUnderARetiredSeal` and `TestAReceiptHasTheAmendmentsThatALiarLeftOut`.

**Cost.** A receipt that nobody can issue again comes up to 5 s later.
