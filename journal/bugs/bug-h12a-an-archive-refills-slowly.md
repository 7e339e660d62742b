# H12a: an archive refills slowly

Date: 2027-01-06. Commit: 1704130. Status: current.

**How it shows.** The independent check of the promises found it, in `refetch`. Archives that lacked 6,000 to 8,800 small blocks were not `complete` in the minute that it allows. They were later, and nothing was lost.

**Cause.** Each old block's seal was checked by itself on the protocol's goroutine, so that a validator never serves a block that an auditor would refuse. `blockToll` kept that to 128 blocks a second.

**Fix.** Under protocol 4 the next header names a block's votes, so 1,024 come in a second, and of [coded history](../coded-history.md) only a share is fetched.
For protocol 3, the seals of one answer are now checked in one batch. Eight blocks take 7.8 ms, where they took 12.0 (`BenchmarkEightOldSeals`). The toll fell in that proportion,
so about 200 blocks come in a second, for the same time taken from votes. The 8,830 blocks of that check should take 45 s; it was not run again.

**What is left.** Any fixed rate misses a fixed limit on a longer log. Checking on other goroutines was not built: it gains nothing on one thread, and no new block is of protocol 3.

**Test.** `TestSmallOldBlocksComeInTime`.
