# 1283: a release that came in the middle of a search passed for no deposit

Date: 2027-01-10. Commit: f5e8dba1. Status: current.

**Found by** one run of `TestATakenKeyNeitherBlocksADepositNorPassesForOne` on busy cores. A copy got `PDNG` `NARR` in place of `ACSC`, at about the time of the authority's release.

**Cause.** After a caller has taken a sign's key, the gateway looks for the deposit with the wrappers that it has, and then asks whether any deposit is unaccounted for. That fetches the wrappers again.
If the release came in between, the deposit was neither found nor unaccounted for. The message was then handled as if the tagger were lost for good, so an old `TxId` could have been used again.

**Fix.** Once a sign is taken to stand for nothing, the gateway looks again with the newest wrappers.

**Cost.** One more look-up in that case.

**Test.** `TestAReleaseAtAnyPointOfASearchPassesForNoLackOfADeposit` lets the release in before each wait of a search in turn, in simulated time. Without the fix, two of the four points end with neither the tagger nor an error.
That confirms the fault. The first failure's own timing was not recorded. An earlier try, with a pause of 0.7 s between the two steps, had not brought it back.
