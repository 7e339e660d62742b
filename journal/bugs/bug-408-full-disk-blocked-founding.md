# 408: a full disk blocked founding

Date: 2027-01-08. Commit: e0575b3. Status: current.

**Found by** a model that tested the operators' tools.

**How it showed.** With room again, the commands refused their own empty files, and a key that no descriptor named.

**Cause.** They wrote in place, and kept the key.

**Fix.** Files appear whole or not at all. A fresh key is taken back if its descriptor is known to lack it.

**Test.** `TestEveryStepOfFoundingCanBeRepeatedAfterAFullDisk`, which was seen to fail with the fix taken out.

**Cost.** None.
