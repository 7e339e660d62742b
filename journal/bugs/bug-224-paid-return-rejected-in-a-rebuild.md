# A paid return was rejected while the folder was rebuilt

Date: 2027-01-08. Commit: e0575b3. Status: current.

**Found by** a model that tested the ISO 20022 connector. A running gateway's folder was emptied. The second return of a repeated message got `RJCT` `AG09`, though it was paid.

**Cause.** A message catches up with the log once, and then believes every "not found". After damage the history went back to height 0, and counted as proved after one block.

**Fix.** The history is rebuilding until it is back at the greatest height that it has served, so no reader can see it go back. A catch-up starts again if the client has begun to learn meanwhile. Keeping a position in each message would have mended only the messages, and not the other readers.

**Test.** `TestARebuiltHistoryAnswersOnlyOnceItHasAllThatItHad`.

**Cost.** During a rebuild, a stream gives no old events either.
