# 1141: an inquiry gave AM04 for a rejected UETR beside a paid TxId

Date: 2027-01-10. Commit: 5151f1b8. Status: current.

**Found by** a model that tested the fix of [1087](bug-1086-a-rivals-rejection-passed-for-ones-own.md). A payment with those identifiers gets `AM05`, which alone warns that one may be paid.

**How it showed.** An inquiry with a rejected UETR and a paid `TxId` got `AM04`, which says that nothing was paid.

**Cause.** The inquiry answered from the UETR alone. Only the mirrored case looked at both.

**Fix.** One function looks both up, whichever is rejected.

**Test.** `TestARejectionHoldsForEachOfItsIdentifiers`.

**Cost.** Two more look-ups for an inquiry that is rejected or does not fit.
