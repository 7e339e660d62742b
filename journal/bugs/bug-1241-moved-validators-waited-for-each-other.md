# 1241: moved validators waited for each other

Date: 2027-01-10. Commit: c05cbc74. Status: current.

**Found by** a model that tested the fix of [814](bug-814-an-order-that-removed-validators-hid-shares.md), which caused it.

**How it showed.** A fleet of 36 shrank to 16 by ordinary amendments. Moved validators stayed incomplete for good, also after a restart. No block was lost. Among liars, seed 9 of the simulator's `coded-history` left one incomplete too.

**Cause.** A moved validator kept its former shard until another showed it the same one. Below half of the founding size, some shards have one place, and two validators can swap such places.

**Fix.** If nobody shows it that shard, enough other shards to decode the volume will do. The same validators count as before: present holders, and former ones with lower IDs. So the lowest that lets go relies on shards that stay.

**Cost.** Such a validator fetches a whole volume before it repairs its share, for four volumes at a time.

**A lead that did not hold.** It was feared that validators would still wait for each other after a disaster that leaves hardly more shards than a volume needs. Keeping the former shard as [an extra](../extra-shards.md) was built for that, and no case needed it, so it was taken out.
Keepers work only while a quorum runs. Those of it that have no share, or whose shard a lower ID has too, repair their own from the others' former ones. They are then present holders, and far more than a volume needs.
`TestMovedValidatorsThatHaveTheLastShardsDoNotWaitForEachOther` leaves each volume as few shards as it needs, halves the fleet and has a third give none. It passed 40 seeds as the code is.

**Test.** `TestMovedValidatorsOfAShrunkenFleetBecomeComplete` fails without the fix. Its first version removed validators at random, and passed without it, since swaps are rare. That seed now passes, and so do a hundred fresh ones.
