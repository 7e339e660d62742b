# 840: a caller took the keys of future acceptances

Date: 2027-01-10. Commit: 5151f1b8. Status: current.

**Found by** a model that followed other testers' leads. A token that could pay 0.01 made 1,000 transfers under the keys of the acceptances of the next 1,000 positions. Its bank's instant payments then lapsed, even after the token was revoked.

**Cause.** An answer's key follows from its kind and its hold's position. If an entry that had succeeded held that key, the gateway took it for another copy of the answer. It did the same for an acceptance that a caller had logged before the hold existed.

**Fix.** The first attempt keeps the key that every release uses. If that key is spent and the history shows the hold open, the answer takes the next attempt. Keys of later attempts are hashed under the tagger, so no caller can foresee one.
Gateways need not agree on them, since the log ends a hold once. The gateway's own refusal of a misdirected hold goes on to a second attempt too.

**Also considered.** Only going on to the next public key: a caller can take thousands for one position, and each costs a slot's time. Hiding the first key too: copies at an old and a new gateway would both be logged.

**Every derived key.**

| Key | If a caller takes it |
|---|---|
| An answer's | The next attempt is secret |
| A return's turn | It is passed over: [841](bug-841-taken-turns.md) |
| A deposit's, and those of `TxId`, `RtrId` and `CxlId` | Nobody can foresee them |
| A sign | The log is searched for its deposit: [895](bug-895-taken-signs.md) |
| A mark | The chain goes without it |
| A mark under a tagger that is lost for good | It kept that payment, return or recall `PDNG` for ever. It now counts only if it is logged before the next key's deposit. An earlier one may hide a true copy, even a rejected one that no history has, so it still counts |
| A UETR, and on a network from before protocol 6 the plain hash of an identifier | That identifier is spent, as it would be by a message of the same caller |

**Tests.** `TestKeysThatACallerHasTakenBlockNoReturnAndNoAnswer` and `TestAMarkThatIsTakenAfterItsKeyIsLostBlocksNoPayment`.

**Cost.** None unless a key is taken, and then one slot's time.

**Expected to fail.** The case `taken_before_the_loss` of `TestAMarkThatIsTakenAfterItsKeyIsLostBlocksNoPayment` shows a payment that stays `PDNG`, since its mark was taken before the key was lost.
