# 107: one block that nobody had kept older ones from being fetched

Date: 2027-01-09. Commit: 2e56cfb. Status: superseded by [old blocks proved by hashes](../old-blocks-by-hashes.md).

**How it showed.** It was left from D1a, whose fix needs a manifest that peers still hold.

**Cause.** A descent knew a block only by the next header, or by such a manifest.

**Fix.** From protocol 4 on, a block's ancestry has subtrees of all earlier headers. The lowest ends just below its parent, and the block there can work it out again.
So the descent goes on from that block, still chained to the head by hashes. It also forgets the votes that were named for the lost block, which it would have taken for the next one's.

**Test.** `TestAncestryLeadsPastALostBlock`, which also offers forgeries. It failed without the fix.
On four real validators, block 32 was damaged in three and the fourth was wiped. In four runs of four it had all others within 3 s. With 2e56cfb it did not in 90 s.
D1a's run that fetched nothing was not traced. It depended on a manifest, which this does not.

**Cost.** A few more requests for a hole that cannot be filled. No format changes.

**Where no hash leads.** Protocol 3 has no ancestry, and under protocol 4 several lost blocks can take the only hash of those just below.

| When to believe such a block | Verdict |
|---|---|
| On its seal, at once | A validator that is cut off takes the forgeries of keys that have been retired meanwhile |
| On its seal, once the log has gone on, if that stands under the roster then in force | Built first. Seals do not tell two logs apart: after an accepted second log, one liar of four filled the hole from the first. And a true seal failed once its keys were replaced |
| **On the word of f+1 peers, once the log has gone on, if they still have the keys with which they spoke** | One of them is honest, and holds only its own log. `internal/protocol/catchup/sightings.go` |

TestSealsLeadPastLostBlocksWhileTheLogGoesOn fails without either of the last two. `TestALiarFillsNoHoleFromALogThatWasGivenUp` and TestBlocksCountOnlyFromPeersWhoseKeysAreStillInForce failed with the second.
A validator that still serves the first log's blocks counts as a liar here.

The second rule was also slow, since it made one look for each sweep of the holes. With 7 of about 500 blocks lost, real processes took 195 s, and under protocol 3 had not finished after 400 s. A look now goes on above whatever it finds, and the same two cases took 155 and 222 s on two busy cores.

**What remains** cannot be proved. While the log stands still, a validator sees just what one that is cut off among retired keys sees. And if at most f peers hold a block, they look just like liars with a log that was given up.
That is a cost of the third rule: the blocks stay with those holders, and are not copied.
The last case of `TestABlockThatNobodyHasHoldsUpNoOthers`, and `TestBlocksBelowALostOneComeFromTheirOnlyHolder`, are expected to fail.
