# 653: a message was paid again once its identifiers were trimmed

Date: 2027-01-09. Commit: d79a3ef. Status: current.

**Found by** a model that tested the connectors. A file with a padded `MsgId`, `PmtInfId` or `EndToEndId` was sent again without the space, and paid twice. So were a `TxId` and an `RtrId`. With a UETR, the paid payment got `AM05`.

**Cause.** The fix of 418 ignored space in a transaction's digest, and not in its key or its reference.

**Fix.** The key stays as it was, and the transaction also claims the key of a copy without the space. A copy that meets such a claim is compared with the end of that chain. References, and the identifiers that answers quote, are compared without space.
Trimming the key was not chosen: a gateway of e0575b3 would then pay the very same bytes again.
The first fix left out a `TxId` beside a UETR. That now has both claims too, inquiries and recalls look for both, and a padded `NOTPROVIDED` there claims nothing.
Without a UETR, all that have such a `NOTPROVIDED` share one key, so a second got the first's `ACSC`. That key cannot change, so they get `FF01` unless it is logged: `TestAPaddedNotProvidedIsNoIdentifier`.

**Tests.** `TestATxIDBesideAUETRIsTheSameWithAnySpace`, `TestSpaceAroundAnIdentifierPaysNothingTwice` and `TestACopyThatHasGainedMuchSpaceIsStillIdentified` fail without the fix.

**Cost.** One claim for each such transaction. Two transactions can no longer have identifiers that differ only in space.
What e0575b3 logged has no such claim. *[Its memos now show its copies](../old-padding.md).*
