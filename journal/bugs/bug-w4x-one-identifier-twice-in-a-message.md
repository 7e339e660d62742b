# W4x: a paid transaction was told `RJCT` because of its neighbour in a message

Date: 2027-01-06. Commit: 1704130. Status: current.

**How it showed.** Two transactions of one pacs.008 shared a `TxId`. The later one got `RJCT` `AM05`, although it had been paid before, or was paid when sent again alone.
So did an exact copy of a paid transaction. An independent tester of the clients found it.

**Cause.** The reader of a message gave each identifier to the first transaction that named it, without the log. That one may never be logged, and a later one may be logged already.

**Fix.** That check is gone. Both are submitted, the client logs a key only once, and the digests tell a copy from a rival, as they do between messages. The same holds for `RtrId` in a pacs.004.

**Test.** `testOneIdentifierTwiceInAMessage`, a part of `TestInstantPayments`, on real processes. Two tests that required the old answer were changed.

**Cost.** A message with one transaction twice gets `ACSC` twice, with one `ClrSysRef`, and pays once. If two new returns of different payments share a `RtrId`, either may be the one that is logged.

**Tried by another.** On real processes, some 640 payments and 640 returns that shared UETRs, `TxId`s and `RtrId`s were sent in random messages, with repeats, to gateways and their standbys, while those were killed, wiped, frozen and cut off.
No transaction was told both `ACSC` and `RJCT`, no identifier was paid twice, and the balances were those of the `ACSC`s. Nothing was found.
