# H5v: new keys for all its peers stranded a validator

Date: 2027-01-05. Commit: 0305e46. Status: current.

**How it showed.** Three of four validators were re-keyed, one after another and by the guide. The fourth then lost its disk, and stayed at height 0.
The guide said to keep a few founding keys. But a stolen key must be replaced, and once the last had been, no disk could be replaced and nobody could join.

**Cause.** The mesh speaks only to the keys of the roster in the validator's own log, and an empty disk has only genesis. `peers` gives addresses, and not keys.

**Fix.** As [a gateway can](bug-h5-stranded-gateway.md), a validator takes a copy of `/plan` as `roster.json`. Until its log has as many amendments, the mesh
takes keys and addresses from that. The protocol never sees the file, and believes no more than before.

**Still open.** It needs an operator's help. And the file adds nobody to the fleet, since the protocol indexes its own roster by its peers' IDs.
So one other validator of genesis must remain, under whatever key. To do without either, a stranger would have to prove its place by amendments during the handshake.

**Test.** `TestALostDiskAfterAllOthersHaveNewKeys`, on real processes. Its part `unaided` is expected to fail.

**Cost.** A start checks the file's amendments, for as long as the file is there.
