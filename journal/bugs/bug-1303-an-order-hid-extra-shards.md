# 1303: after a restart order, nobody asked for extra shards

Date: 2027-01-10. Commit: 17253c52. Status: current.

**Found by** a model that tested [extra shards](../extra-shards.md).

**How it showed.** Blocks had been dropped on extra shards, and most disks were then lost. After the order those blocks stayed unreadable, although one running survivor could decode them alone. Only an import found them.

**Cause.** A gathering asked for extra shards only of volumes that were not safe, and that it knew to be widened. Too few were left to tell the others that. And the safe height passes over a stretch that seems lost, so the survivor stopped reading even its own.

**Fix.** A validator signs claims of extra shards for as long as it has any. A gathering of a volume below an order asks all who do, whatever the marks say.

**The first form** asked the whole fleet as a last resort. A volume that really was lost then took so long to fail that dropping did not go on in time, and `TestCodingGoesOnAboveAStretchThatAnOrderHasLost` failed.

**Also found, by reading.** A bad descriptor began a new pass without doubting its tome, which that pass would then skim, again and again. The scrub of extra shards began anew at such a volume. Both now doubt the tome. A model that tested it saw that on real processes, and saw it mended. No test of the project has it.

**Cost.** Liars can have themselves asked for such shards, which slows the search for a volume that is lost.

**Test.** `TestASurvivorsExtraShardsAreFoundAfterAnOrder` fails without the fix, in all four seeds.
