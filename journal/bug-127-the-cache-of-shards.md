# 127: the cache of shards kept its memory

Date: 2027-01-08. Commit: e0575b3. Status: current.

**How it showed.** A model that tested under stress showed this cause of a known growth. A minute after one audit of coded history, the validator still held the shards and the decoded runs.

**Cause.** The cache counted entries, although a large block makes each large, and nothing ever left it but by being pushed out.

**Fix.** It counts bytes, and is emptied after 20 to 40 s without use.

**Tests.** `TestALibraryKeepsFewBytesAndNoneForLong`.

**Cost.** A reader that pauses for that long has its shards gathered again.

**Left.** A soak of 20 minutes after this fix still fails, though on no validator and not on the audit. The live heap of the gateway without a horizon went from 23.2 to 28.6 MiB, mostly in one step. No profile was taken, so the cause is not known.
The test also counted two gateways' open files as growth, from 47 to 59. Those go up and down between 42 and 65, and ended below 50.
