# 127: the cache of shards kept its memory

Date: 2027-01-08. Commit: e0575b3. Status: current.

**How it showed.** A model that tested under stress showed this cause of a known growth. A minute after one audit of coded history, the validator still held the shards and the decoded runs.

**Cause.** The cache counted entries, although a large block makes each large, and nothing ever left it but by being pushed out.

**Fix.** It counts bytes, and is emptied after 20 to 40 s without use.

**Tests.** `TestALibraryKeepsFewBytesAndNoneForLong`.

**Cost.** A reader that pauses for that long has its shards gathered again.
