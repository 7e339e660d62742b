# After going back for a while, a gateway denied a recall

Date: 2027-01-09. Commit: 2e56cfb. Status: current.

**Found by** a model that tested the clients. A gateway with a horizon ran e0575b3 while a recall came, and was upgraded again. The answer to that recall got `RJCT` `AG09`.

**Cause.** The first run of the index that listed notices was taken to speak for all later ones.

**Fix.** Each stretch of the log that is indexed in full has a posting with its two ends, which survives the merges of any release. A gap gives `ErrNotIndexed`, and so `PDNG` with the remedy.

**Test.** `TestTheEndsOfHoldsAndNoticesOutlastTheHorizonOrAreCalledUnknown`.

**Cost.** None: the posting replaces the earlier mark.

The test was seen to fail without the fix.
