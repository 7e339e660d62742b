# 107: one block that nobody had kept older ones from being fetched

Date: 2027-01-09. Commit: 2e56cfb. Status: current.

**How it showed.** It was left from D1a, whose fix needs a manifest that peers still hold.

**Cause.** A descent knew a block only by the next header, or by such a manifest.

**Fix.** From protocol 4 on, a block's ancestry has subtrees of all earlier headers. The lowest ends just below its parent, and the block there can work it out again.
So the descent goes on from that block, still chained to the head by hashes. It also forgets the votes that were named for the lost block, which it would have taken for the next one's.

**Test.** `TestAncestryLeadsPastALostBlock`, which also offers forgeries. It failed without the fix.
On four real validators, block 32 was damaged in three and the fourth was wiped. In four runs of four it had all others within 3 s. With 2e56cfb it did not in 90 s.
D1a's run that fetched nothing was not traced. It depended on a manifest, which this does not.

**Cost.** A few more requests for a hole that cannot be filled. No format changes.

**Where no hash leads.** Protocol 3 has no ancestry, and under protocol 4 several lost blocks can take the only hash of those just below. Only seals can prove such blocks.

| When to believe a seal | Verdict |
|---|---|
| At once | A validator that is cut off takes the forgeries of keys that have been retired meanwhile |
| On the word of f+1 peers | With pruning, fewer may have the block |
| **Once the log has gone on since it came, if it stands under the roster then in force** | Its signers' keys were still trusted when it came. `internal/protocol/catchup/sightings.go` |

`TestSealsLeadPastLostBlocksWhileTheLogGoesOn` fails without this, and `TestASealIsJudgedByTheRosterThatWasInForceWhenItCame` offers the forgeries.
It is slow. A model that tested it on real processes, with 7 of about 500 blocks lost, saw it take 195 s, and under protocol 3 it had not finished after 400 s.
Seals do not tell two logs apart. So if the scheme has accepted a second log, a liar could fill such a stretch from the first.

**What remains** cannot be proved: a seal by keys that have since been replaced, or any seal while the log stands still, which is all that a validator that is cut off sees too.
The last case of `TestABlockThatNobodyHasHoldsUpNoOthers` is expected to fail for that.
