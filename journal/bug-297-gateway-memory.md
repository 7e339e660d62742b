# A gateway took twice its promised memory

Date: 2027-01-08. Commit: e0575b3. Status: current.

A model that tested the promises saw 900 MB under sixteen clients that sent full memos. One that tested under stress saw 728 MB from four million holds that others had left open.

**Cause.** `--max-pending` counts entries, and not bytes. Nothing bounded the bodies that were being read, and the mirror kept every open hold in a map.

**Fix.** Memos and profiles are accepted only while under 32 MiB of them are pending, and under 16 MiB of one token's. Each token can always have 512 KiB.
A token's large bodies wait their turn beyond 48 MiB. Holds are kept in sorted pages.

**Tests.** `TestPendingMemosAreBoundedInBytes`, `TestLargeBodiesWaitUntilEarlierOnesAreAnswered` and `TestAMirrorTakesLittleMemoryForAHold` fail without the fixes.

**Cost.** A burst of large memos gets 429 sooner.

**Left.** The same sixteen clients now bring it to about 400 MB, and to 586 with the first rule alone. Several tokens, or bodies that state no length, can still take more.
An open hold takes about 45 bytes, and the four million now bring it to 365 MB. Only the payers' quotas bound their number.
