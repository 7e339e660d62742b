# An answer to a recall that nobody had sent was delivered

Date: 2027-01-08. Commit: e0575b3. Status: current.

**Found by** a model that checked the promises. A camt.029 for a payment from before the horizon got `ACTC`.

**Cause.** The search for the recall said yes when it did not know.

**Fix.** With `--keep-undated` the index keeps where each incoming notice is. Each run marks that it does. If the payment is older than the first mark, as in an older folder, the answer is `PDNG` with that reason.

**Test.** `TestTheEndsOfHoldsAndNoticesOutlastTheHorizonOrAreCalledUnknown`.

**Cost.** One posting for ever for each notice, and one for each segment.
