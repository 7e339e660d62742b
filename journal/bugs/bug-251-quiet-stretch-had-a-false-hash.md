# A stretch with no entry had a false log hash

Date: 2027-01-08. Commit: e0575b3. Status: current.

**Found** by a model that tested the books. It differed from the receipt's, and the true hash was called a contradiction.

**Cause.** The audit hashed the checkpoint's header, and not that of the block with the position.

**Fix.** Such a stretch gives no hash, and says that none can confirm it.

**Test.** `TestAQuietStretchHasAllBalancesAndNoFalseHash`.

**Cost.** To confirm it by a hash, start from an earlier checkpoint.
