# 895: a caller took the key of a deposit's sign, and stopped its bank's messages

Date: 2027-01-10. Commit: 5151f1b8. Status: current.

**Found by** a model that [tested signs](../testing-revocations-and-signs.md), and listed among the known issues. The authority had lost a key, and a bank then lost one that had no deposit. One payment under the key of that pair's sign
made the bank's gateway wait for a release that could never come.

**Cause.** Any entry under a sign's key counted as a sign. It had to, since a deposit that is made behind a taken key has no other.

**Fix.** If the entry is no `attest` and the release is not whole, the gateway reads its processor's entries again, once and in the background. A deposit and its sign are submitted together, so a deposit behind a taken key is one that no sign follows.
If there is none, or the wrappers that the gateway knows account for all, the taken key stands for nothing. Any doubt keeps it waiting.

**Also considered.**

| Option | Why not |
|---|---|
| Refusing the key to callers | It does nothing for keys that are taken already, or through an older gateway |
| Believing only an `attest`, and putting the sign under a further key | A deposit that 5151f1b8 made behind a taken key would be missed, and a `TxId` paid twice |
| Counting only deposits since the key came into force | A gateway holds its next key before that, and may deposit its tagger |

**Test.** `TestATakenSignStopsMessagesOnlyIfADepositStandsBehindIt` has both cases.

**Cost.** One reading of the processor's entries at each start, only after a lost key and a taken sign.

**Left.** If validators have pruned any of those blocks, the gateway cannot tell, and waits as before. `TestATakenSignWithoutADepositStopsNoMessageThoughBlocksArePruned` is expected to fail.
