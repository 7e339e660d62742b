# 850: a gateway with `--forward` panicked when it should take over

Date: 2027-01-10. Commit: 5151f1b8. Status: current.

**Found by** a model that tested the gateway's API and the scheme's controls. Three others found it too.

**How it showed.** The writer died in the last eighth of an epoch, and the other gateway exited with `invalid argument to IntN`.

**Cause.** The list of leaders names one twice once the next plan is drawn. A retry checked that the list had two elements, deleted every copy of the suspect, and drew from nothing. No sweep forwarded.

**Fix.** `forward/ways.go` draws only from a list that it has just found to have an element, and keeps the suspect if no other leader is left. A retry is now noted with its generation, and forgotten if its entries are settled meanwhile. Before, the next message had only one try.
Compacting the list would have ended this crash, and left [851](bug-851-a-forwarder-waited-for-one-validator.md).

**Tests.** `TestAForwarderPaysWhicheverLeadersItCannotReach` panics without the fix. Each client of the simulator's named scenarios now draws `Forward` and `OutliveKey` from the seed, in a stream of its own. Without the fix, 8 of the first 100 seeds of `duel` crash. With it, 600 pass.

**Cost.** A seed whose client forwards plays another run than before.
