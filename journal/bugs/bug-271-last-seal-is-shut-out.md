# 271: a re-keyed validator that alone had the newest blocks was shut out

Date: 2027-01-08. Commit: e0575b3. Status: current.

**How it showed.** The seal's leader alone had the block that brought its new key into force, and was restarted with that key. With one more down, the log stopped for good.
Also, validators that were restored from before a re-key did not find the survivor. A model that followed up other testers' leads found both.

**Cause.** Connections took only the keys of the roster in force.

**Fix.** A validator that dials a peer accepts the key that a logged amendment will give it, and takes only blocks under that key: `mesh/successors.go`.
Letting such a key dial in was not built, since a successor that is started early would displace the validator. The guide now stops a leaver only when the log has gone on.

A restored validator has never logged the amendment. In a stall, gateways show it their last seal with the latest amendments. If that verifies, it accepts the sealing roster's keys in the same way, for blocks only.
The test's second case fails without that. Accepting any key at a peer's address was not built, since a stranger would be sent batches.

**A survivor that has moved or joined.** Under a roster that has been shown, a validator also dials the new addresses and the newcomers, and asks those for blocks.

**With no gateway.** A validator whose key is refused dials once more, with its last seal and the latest amendments in its certificate: `mesh/introduction.go`.
The handshake still fails, and the seal then counts as a client's would. Earlier programs ignore it. Letting the stranger in to say so was not built: a certificate needs no new state of a connection, and has its bound already.

On real processes with no gateway, the restored validators had the survivor's last block within 4 s, whether it was re-keyed, moved as well or had joined, and whether or not it had been restarted.

**A survivor that has dropped the blocks since.** Hearing its head and its checkpoint too was built, and undone, and its code was not kept. Restored validators then reached its last block in about 4 s.
But if the scheme had gone on without it, [its checkpoint replaced the accepted log](bug-683-a-late-survivor-replaced-the-accepted-log.md). A validator with an empty disk cannot tell the two cases apart, and an operator who gives an anchor can.

**After many amendments.** A certificate has room for 12 KiB of them. With a longer history, half of a survivor's introductions now carry an earlier stretch, and a peer that is not current joins those whose approvals verify: `internal/runtime/node/told.go`.
The seal still decides. `TestASurvivorTellsALongHistoryInPieces` has a hundred amendments. With sixty, real validators had the last block after 11 s.

**After one large amendment.** One that names some fifty validators does not fit in a certificate. The certificate now says so, and a validator that lacks the seal's roster asks for the rest on the same connection, from one stranger at a time.
Splitting it across introductions was not built: no piece can be verified alone, so any stranger could spoil the whole. `TestASurvivorIsFoundAfterOneLargeAmendment` goes up to the largest that an entry holds.

**What is left.** It takes the guide's step with an anchor if the survivor has dropped the blocks since.

**Tests.** `TestAKeyThatIsNotYetInForceGivesBlocksAndNothingElse`, `TestASurvivorWhoseKeyIsRefusedIsFoundByItsSeal` and `TestAValidatorThatHasJoinedSinceIsAskedForBlocks`.

**Cost.** A validator that is restarted too early with its new key looks silent to its peers, and not unreachable. One whose key is refused makes two handshakes for one.
