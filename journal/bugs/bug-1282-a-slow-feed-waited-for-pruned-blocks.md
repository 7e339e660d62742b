# 1282: a slow feed with a horizon waited for ever for pruned blocks

Date: 2027-01-10. Commit: f4540a4d. Status: current.

**Found by** a model that read the change which lets a client go on past a slow feed. It was not run on real processes.

**How it showed.** By that reading, a feed with a horizon that had fallen behind would wait for ever for blocks that every validator had pruned.

**Cause.** Such a feed reads its arrears again, and repeated that until it was answered. Only a start could skip blocks.

**Fix.** Under `FeedMaySkip`, the feed skips a stretch that every validator has pruned, once that is older than all that its horizon needs. `News.Start` says so, as after a start.
A feed without a horizon, or whose index keeps undated keys, still waits, since it needs those blocks.

**Cost.** None.

**Test.** `TestASlowFeedSkipsOnlyPrunedBlocksBeyondItsHorizon` fails without it.
