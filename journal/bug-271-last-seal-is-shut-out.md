# 271: a re-keyed validator that alone had the newest blocks was shut out

Date: 2027-01-08. Commit: e0575b3. Status: current.

**How it showed.** The seal's leader alone had the block that brought its new key into force, and was restarted with that key. With one more down, the log stopped for good.
Also, validators that were restored from before a re-key did not find the survivor. A model that followed up other testers' leads found both.

**Cause.** Connections took only the keys of the roster in force.

**Fix.** A validator that dials a peer accepts the key that a logged amendment will give it, and takes only blocks under that key: `mesh/successors.go`.
Letting such a key dial in was not built, since a successor that is started early would displace the validator. The guide now stops a leaver only when the log has gone on.

**What is left.** A restored validator has never logged the amendment, and the survivor is a stranger to it. Whoever has the operators' former keys could show amendments that
look as good, so this takes an anchor. The guide has that step now, and the stall's advice names it. Nothing does it unasked. A successor at a new address is not found either.

**Test.** `TestAKeyThatIsNotYetInForceGivesBlocksAndNothingElse`.

**Cost.** A validator that is restarted too early with its new key looks silent to its peers, and not unreachable.
