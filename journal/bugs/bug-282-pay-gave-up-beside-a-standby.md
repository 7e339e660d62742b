# `pay` gave up beside a healthy standby

Date: 2027-01-08. Commit: e0575b3. Status: current.

**Found** by a model that tested the connectors. With the first gateway frozen, every request waited 40 s for it, which used up the command's patience.

**Cause.** Each call began at the first URL, and had the timeout of the whole wait.

**Fix.** Every command's calls stay with the gateway that answered last. A request of `pay` has a timeout that fits its own wait, and each gateway that it turns to gets the whole patience once.

**Test.** `TestAFrozenGatewayIsWaitedForOnlyOnce`.

**Cost.** A command does not go back to its first gateway while the standby is well.
