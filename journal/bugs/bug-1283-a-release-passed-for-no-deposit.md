# 1283: a release that came in the middle of a search passed for no deposit

Date: 2027-01-10. Commit: f5e8dba1. Status: current.

**Found by** one run of `TestATakenKeyNeitherBlocksADepositNorPassesForOne` on busy cores. A copy got `PDNG` `NARR` in place of `ACSC`, at about the time of the authority's release.

**Cause,** by reading. After a caller has taken a sign's key, the gateway looks for the deposit with the wrappers that it has, and then asks whether any deposit is unaccounted for. That fetches the wrappers again.
If the release came in between, the deposit was neither found nor unaccounted for. The message was then handled as if the tagger were lost for good, so an old `TxId` could have been used again.

**Fix.** Once a sign is taken to stand for nothing, the gateway looks again with the newest wrappers.

**Cost.** One more look-up in that case.

**Test.** None shows it at will. A pause of 0.7 s between the two steps did not bring it back in two runs, so the cause is not confirmed.
