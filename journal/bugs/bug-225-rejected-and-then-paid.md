# A transaction was rejected at one gateway, and a copy at another took effect

Date: 2027-01-08. Commit: e0575b3. Status: superseded by [one verdict](../one-verdict.md).

**Found by** a model that tested the ISO 20022 connector, and one that checked the promises. A payment waited at a gateway that was cut off, got `AC01` at a standby with an older directory, and was then paid. A recall got `AM09` after its hold was refused, and an earlier copy was then delivered.

**Cause.** Those faults come of a gateway's settings or of the moment. The rejection was not logged, so nothing stopped a copy that had been found sound.

**Fix.** Such a rejection is logged as a claim, under a key that is made of the transaction's key, its digest and the code. Its condition is that the transaction's keys are free, and the transaction's condition is that this key is free. So the log takes at most one of the two. A queue in a stall keeps only the transactions that were found sound.

Two other ways were weighed. Logging the transaction as expired spends its identifiers, which the guide promises not to do. Answering `PDNG` leaves a payment to an unknown bank open for ever.

Faults that can only go away were not logged at first, which was wrong: see [416](bug-416-rejected-and-paid-by-a-waiting-copy.md).

**Test.** `TestInstantPayments`, part "unlisted at one gateway", and `TestARecallThatWaitsAtOneGatewayIsNotLoggedAfterAnotherHasRejectedIt`.

**Cost.** One entry for each such rejection, which makes a standby the writer. Once a bank is listed, the very same transaction stays rejected, and needs a change or a new identifier. A gateway of e0575b3 does not look for the claim, and only spending the identifier would stop it. So upgrade all gateways before their directories differ.
