# 814: an order that removed validators hid the survivors' shares

Date: 2027-01-10. Commit: 5151f1b8. Status: current.

**Found by** a model that tested other testers' leads.

**How it showed.** An order removed half of a fleet, and so moved every survivor. All shards were on running validators, and five volumes could be served by nobody.

**Cause.** A shard was asked for only from those whose present place holds it.

**Fix.** A hunt then asks those who held it before the last eight removals.

**Test.** `TestValidatorsThatAnOrderMovesGiveTheSharesThatTheyHad` fails without it.

**What remains.** A moved validator writes its new share over the old one. If only just enough shards are left, that can take one before others have copied it.

**Expected to fail.** `TestAnOrderThatMovesValidatorsWritesOverNoLastShard` shows blocks that are lost in that way.
