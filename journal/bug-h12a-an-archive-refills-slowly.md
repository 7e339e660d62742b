# H12a: an archive refills slowly (open)

Date: 2027-01-06. Commit: 1704130. Status: current.

**How it shows.** The independent check of the promises found it, in `refetch`. Archives that lacked 6,000 to 8,800 small blocks were not `complete` in the minute that it allows. They were later, and nothing was lost.

**Cause.** Each old block's seal is checked on the protocol's goroutine, so that a validator never serves a block that an auditor would refuse. `blockToll` keeps that to 128 blocks a second.

**Why it is open.** No fix was built. A lower toll takes that time from the validator's votes, and any fixed rate misses a fixed limit on a longer log. Checking seals on other goroutines would raise the rate.
The check's limit is left as it is.

**Test.** The part "six seconds" of `TestSmallOldBlocksComeInTime` is expected to fail.
