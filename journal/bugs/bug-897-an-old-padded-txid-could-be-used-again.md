# 897: a TxId that e0575b3 paid with space around it could be used once more

Date: 2027-01-10. Commit: 5151f1b8. Status: current.

**Found by** a model that tested ISO identifiers, and listed among the known issues. A model that reviewed the design named the fix.

**How it showed.** A `TxId` that e0575b3 had paid with space around it could be used once more.

**Cause.** The index of older releases' payments was asked only about transactions without a UETR, and only by their amounts too.

**Fix.** It is asked about every payment with a `TxId`, and it lists a padded `TxId` by itself too. Such a payment gets `PDNG` `NARR` with the old position, and is not submitted.

**What else was weighed.** `AM05` would have to be logged under that `TxId`, and an inquiry about the old payment would then get it.

**What is left.** An `old-payments` file that 5151f1b8 saved knows such a `TxId` only with the same amount. If validators have pruned the old blocks and no file has them, a payment with a UETR is taken, since refusing would stop all of them.

**Test.** `TestWhatAnOlderReleasePaidWithPaddedIdentifiersIsNotPaidWithOtherSpace` has new cases.

**Cost.** On a network that began before protocol 5, a payment with a UETR and a `TxId` costs one more look-up, and the first after a start waits for the index.

**Expected to fail.** `TestAPaddedTxIDInPrunedBlocksIsNotUsedAgain` shows that the index lets such a `TxId` through once the old blocks are pruned. The older file has no test.
