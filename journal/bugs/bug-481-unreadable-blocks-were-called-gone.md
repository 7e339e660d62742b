# 481: a validator called a block gone when it could not read it

Date: 2027-01-09. Commit: 2e56cfb. Status: current.

**How it showed.** A model that checked every promise found it. Reads failed for 2 s on all four validators, and a gateway with a horizon showed a true return as a payment.

**Cause.** Every error became the refusal `Gone`, and a gateway gives up on what all call so.

**Fix.** One function, `catchup.Refuse`, says `Gone` only for what is known to be absent, and otherwise `Busy`. A block is not known to be absent while the store has a read to try again,
a descriptor is unreadable or being repaired, or a gathering has failed. Nor is an unreadable chunk or manifest. A manifest that is still being written gets `Lagging`.

Saying `Gone` only for pruned blocks was weighed. A block that is really damaged everywhere would then stop a gateway's events for good.

**Tests.** `TestABlockThatCannotBeReadIsNotCalledGone` and `TestABlockOfAnUnreadableVolumeIsNotGone`. Both failed without the fix.

**Cost.** While one validator has an unreadable segment, no block counts as gone everywhere, as when one is down.
