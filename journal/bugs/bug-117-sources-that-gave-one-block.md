# 117: liars that gave a replay one block were never passed over

Date: 2027-01-09. Commit: 2e56cfb. Status: current.

**How it showed.** It was found by reading, after [the run of 40 GB](../forty-gigabytes.md). In the simulator, three such neighbours made a replay of 30 s of log take 24 s.

**Cause.** Sources were judged by time alone, and one on the same machine was asked again for as long as it was quick.

**Fix.** An honest source gives less than was asked for only if that is large, or all that it has. Any other comes last for 8 s, and its time sets no standard.

**Test.** `TestAReplayPassesOverSourcesThatGiveOneBlock`: each liar is asked once, and 299 answers were cut short without the fix.
`TestAReplayAsksEachSilentSourceOnlyOnce` also counted other validators' requests, by luck none. It now counts the replay's.

**Cost.** None was seen.
