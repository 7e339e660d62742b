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

**What remains.** Protocol 3 has no ancestry, so what D1a showed still holds for it. If two blocks in a row are lost and the lower has an odd height, no other block has that one's hash.
The rest of its subtree then cannot be proved, unless a manifest names it. All below that subtree is fetched.
