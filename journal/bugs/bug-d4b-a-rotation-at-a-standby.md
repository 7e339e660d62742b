# D4b: `rotate-key` turned to a standby without saying so

Date: 2027-01-06. Commit: 1704130. Status: current.

**How it showed.** With `--url PRIMARY,STANDBY` and the primary down for a moment, the standby made the new key. The command said, as ever, to copy the key file to the standbys.
Doing so put the dead key over the only copy of the logged one. An independent tester of operations found it.

**Cause.** Every command failed over, but a rotation is the one call whose effect lies on the disk of the gateway that answers.

**Fix.** `rotate-key` uses only the first address, and its advice names that. Refusing a list was rejected, since `TIDEWATER_URL` usually holds one.

**Test.** `TestRotateKeyNeverTurnsToAStandby`, on real processes.

**Cost.** To rotate while the primary is down, give the standby's address first.

**Tried by another.** On real processes, with the primary down, the command failed and the standby's key stayed as it was. Four times the same rotation was sent to a cut-off primary and to its standby. Only the standby said `posted`, and with its file both gateways paid again.
