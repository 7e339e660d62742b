# 422: a rotation was stuck on its own draft

Date: 2027-01-09. Commit: 2e56cfb. Status: current.

**Found by** a model that tested storage.

**How it showed.** After one failed sync, no rotation ever finished at a gateway whose key was root's.

**Cause.** Such a key cannot be linked, so it is copied. The copy's draft held a key, and the guard of keys refused to write over it.

**Fix.** A draft that has nothing which the key file lacks is deleted. Any other stays, and the copy gets a fresh name.

**Tests.** `TestAKeyIsCopiedDespiteTheDraftOfAnEarlierTry`, which was seen to fail without the fix.

**Cost.** None.
