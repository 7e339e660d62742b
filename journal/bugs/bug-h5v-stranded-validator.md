# H5v: new keys for all its peers stranded a validator

Date: 2027-01-05. Commit: 0305e46. Status: current.

*What this entry leaves open is mended by [the trust period](../trust-period.md), whose rules replace those for old seals here.*

**How it showed.** Three of four validators were re-keyed, one after another and by the guide. The fourth then lost its disk, and stayed at height 0.
The guide said to keep a few founding keys. But a stolen key must be replaced, and once the last had been, no disk could be replaced and nobody could join.
Who first found it was not recorded; the independent check of the promises later showed it too.

**Cause.** The mesh speaks only to the keys of the roster in the validator's own log, and an empty disk has only genesis. `peers` gives addresses, and not keys.

**Fix.** As [a gateway can](bug-h5-stranded-gateway.md), a validator takes a copy of `/plan` as `roster.json`. Until its log has as many amendments, the mesh
takes keys and addresses from that. The protocol never sees the file, and believes no more than before.

**Without help.** A validator also notes its own log's roster in `roster_file`, which like its key is outside the data folder, and uses that in the same way. So a lost disk needs no operator.
Retired keys gain nothing: the note has only what this validator's log had, and with it the founding keys of re-keyed peers are no longer heard. The validator also takes no log that contradicts it ([W8](bug-w8-retired-keys-and-validators.md)).

**Not done.** A stranger could prove its place by amendments during the handshake. But from genesis, those of operators' retired keys look as good as the true ones. Today such a thief also needs a
validator's key to be heard ([W8](bug-w8-retired-keys-and-validators.md)), and then it would need none. To be safe, the stranger would have to show each fleet's seal of its handover too, and validators prune those.

**Still open.** A new validator has no note, nor has one that has lost its whole machine, so those need an operator's help. And either file adds nobody to the fleet, since the protocol indexes its own roster by its peers' IDs.
So one other validator of genesis must remain, under whatever key.

**Test.** `TestALostDiskAfterAllOthersHaveNewKeys`, on real processes. Its part `with only its key` is expected to fail.

**Cost.** A start checks the file's amendments, for as long as the file is there. A validator writes one small file outside its data folder after each amendment, and warns if it cannot.

**Tried by another.** On real processes, validators that had joined, been re-keyed or been moved by the guide each wrote their note. `roster_file` could name the validator's key or genesis,
which the first note would have replaced. That is now refused (`TestRefusals`). The systemd unit's variable overrides the setting, and the guide now says so.
