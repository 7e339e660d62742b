# 409: a draft of headers was believed after a failed sync

Date: 2027-01-08. Commit: e0575b3. Status: current.

**Found by** a model that tested the operators' tools.

**How it showed.** A repeat succeeded, and the list had zeros after a restart.

**Cause.** The repeat read the draft from the page cache.

**Fix.** A draft whose sync has failed is deleted.

**Test.** `TestADraftWhoseSyncFailedIsNotGoneOnWith`, which was seen to fail with the fix taken out.

**Cost.** The headers are fetched again.
