# 1304: a request for a shard waited behind its asker's request for a block

Date: 2027-01-10. Commit: 5057ecda. Status: current.

**Found by** a model that tested a form of the fix of [1303](bug-1303-an-order-hid-extra-shards.md), in which backfill began before the search for descriptors. With beats of a minute it always does.

**How it showed.** After an order, one survivor had the descriptors of a lost stretch and too few of its shards. The others never crossed that stretch, so nothing was coded or dropped any more.

**Cause.** A validator served one peer's requests for old blocks and for shards from one queue. Each request for a lost block waited while the survivor searched the fleet for shards, and the request for its descriptors timed out behind those.
Two validators that gather for each other could hold each other up in the same way.

**Fix.** A validator's requests for shards have a queue of their own, and take none of its key's two places.

**Cost.** A validator can have three answers in memory for one connection, in place of two. The bounds for all keys together are the same.

**Test.** `TestAShardDoesNotWaitBehindItsAskersRequestForABlock` fails without the fix. With that form of 1303, the tester's script hung in every run, and passed its one run with this.
