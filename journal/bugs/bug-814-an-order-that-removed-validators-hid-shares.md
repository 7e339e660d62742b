# 814: an order that removed validators hid the survivors' shares

Date: 2027-01-10. Commit: 5151f1b8. Status: current.

**Found by** a model that tested other testers' leads.

**How it showed.** An order removed half of a fleet, and so moved every survivor. All shards were on running validators, and five volumes could be served by nobody.

**Cause.** A shard was asked for only from those whose present place holds it.

**Fix.** A hunt then asks those who held it before the last eight removals.

**Test.** `TestValidatorsThatAnOrderMovesGiveTheSharesThatTheyHad` fails without it.

**A moved validator wrote over the last shard.** Twins that both decoded the same new shard gave up two different old ones for it. Now a validator first has its old shard shown to it (`shares/handover.go`), by one whose place holds it or by a former holder with a lower ID.
So the lowest of the former holders lets go last, and the others need not wait. Keeping both shards was not built: it needs a second file for each volume, and twice the disk.

`TestAnOrderThatMovesValidatorsWritesOverNoLastShard` fails without it.

**Cost.** A moved validator fetches two shards of each volume in place of one. It stays incomplete while it has a last shard whose new holders are all down. A liar can show it the shard, and then drop that.
