# 271: a re-keyed validator that alone had the newest blocks was shut out

Date: 2027-01-08. Commit: e0575b3. Status: current.

**How it showed.** The seal's leader alone had the block that brought its new key into force, and was restarted with that key. With one more down, the log stopped for good.
Also, validators that were restored from before a re-key did not find the survivor. A model that followed up other testers' leads found both.

**Cause.** Connections took only the keys of the roster in force.

**Fix.** A validator that dials a peer accepts the key that a logged amendment will give it, and takes only blocks under that key: `mesh/successors.go`.
Letting such a key dial in was not built, since a successor that is started early would displace the validator. The guide now stops a leaver only when the log has gone on.

A restored validator has never logged the amendment. In a stall, gateways show it their last seal with the latest amendments. If that verifies, it accepts the sealing roster's keys in the same way, for blocks only.
The test's second case fails without that. Accepting any key at a peer's address was not built, since a stranger would be sent batches.

**What is left.** With no gateway running, or a survivor that has joined or moved since the backups, it takes the guide's step with an anchor.

**Test.** `TestAKeyThatIsNotYetInForceGivesBlocksAndNothingElse`.

**Cost.** A validator that is restarted too early with its new key looks silent to its peers, and not unreachable.
