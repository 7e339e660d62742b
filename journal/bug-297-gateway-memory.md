# A gateway took twice its promised memory

Date: 2027-01-08. Commit: e0575b3. Status: current.

A model that tested the promises saw 900 MB under sixteen clients that sent full memos. One that tested under stress saw 728 MB from four million holds that others had left open.

**Cause.** `--max-pending` counts entries, and not bytes. The mirror keeps every open hold in a map.

**Fix.** Memos and profiles are accepted only while under 32 MiB of them are pending, and under 16 MiB of one token's. Each token can always have 512 KiB.

**Test.** `TestPendingMemosAreBoundedInBytes`.

**Cost.** A burst of large memos gets 429 sooner.

**Left.** The same sixteen clients still bring it to 586 MB. Others' open holds still take about 130 bytes each, without a bound.
