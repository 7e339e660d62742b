# 540: a validator with no sound checkpoint said `complete`

Date: 2027-01-09. Commit: e7bd53e. Status: current.

**Found by** a model that tested the fix of bug 106, as a lead. Both manifests were rotten, and `/status` said `complete`. Operators replace the next disk on that word.

**Cause.** `complete` counted blocks, shares and profiles. Once old blocks are gone, a checkpoint is the only way to a state, for a start or for a wiped peer.

**Fix.** A validator that lacks old blocks is complete only with a checkpoint in which it has found no damage. One with the whole log needs none.

**Test.** `TestAValidatorWithNeitherItsOldBlocksNorACheckpointIsNotComplete` fails without the fix, for manifests and for chunks.

**Cost.** After losing both manifests it is not complete until the next checkpoint.
