# Beyond the horizon, an ended hold looked open

Date: 2027-01-08. Commit: e0575b3. Status: current.

**Found by** a model that tested the ISO 20022 connector, and one that checked the promises. For a hold with a dated key, inquiries stayed `PDNG`, a refused hold could be recalled, and a paid return was told to pay again in JSON.

**Cause.** The index kept the ends only of holds with undated keys, and the search gave the same zero for "open" and for "forgotten". A return gave up before it had looked up its own key.

**Fix.** With `--keep-undated` the index keeps the start and the end of every hold. A hold whose start it lacks, as in an older folder, gives `ErrNotIndexed`, and the message is `PDNG` with that reason. A transaction's own key is looked up whatever is known of its payment's end.

**Test.** `TestTheEndsOfHoldsAndNoticesOutlastTheHorizonOrAreCalledUnknown`. `TestOnlyHoldsOutlastTheHorizon` replaces a test which required that dated holds are forgotten, and counts the kept postings as strictly.

Each was seen to fail with its part of the fix taken out.

**Cost.** Two postings for ever for each hold with a dated key.

**Replaced test.** TestOnlyHoldsWithUndatedKeysOutlastTheHorizon required the fault, and became `TestOnlyHoldsOutlastTheHorizon`. A model that read both found it as strict.

**Older folders.** A return could still stay `PDNG` on a folder of e0575b3. The gateway now searches the log for an end that its index lacks, as it does for old returns, and keeps what it has read for the next.
Reading the whole folder again at the first start was not chosen, since that loses it where validators have pruned. On a folder that the real e0575b3 wrote, the returns of an accepted, a refused and an open hold got `ACSC`, `AM09` and "still a hold", where all three had been pending for good.
The test is `TestTheEndOfAHoldIsFoundInTheLog`. The search takes as long as reading the log back to the hold.

A recall that such a folder has forgotten is searched for in the same way: `TestANoticeIsFoundInTheLog`. `PDNG` with advice remains only if no validator has those blocks, and then nothing that this gateway can ask knows the answer.

`TestTheEndOfAHoldIsFoundThoughItsBlocksArePruned` is expected to fail. It shows the search failing, and not the message's status.
