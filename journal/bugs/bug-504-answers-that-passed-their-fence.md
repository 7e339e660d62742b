# One copy of a rejected answer still settled its payment

Date: 2027-01-09. Commit: a8b6240. Status: superseded by [one verdict](../one-verdict.md).

**Found by** a model that tested the fix of [416](bug-416-rejected-and-paid-by-a-waiting-copy.md). It showed three ways.

| Cause | Fix |
|---|---|
| A `GrpSts` that said the opposite counted as a fault of the transaction, and so had no fence | Every rejected answer has one |
| An answer with only `OrgnlTxId` had another fence under a wrong `OrgnlMsgId` | The group counts only for an answer that has no identifier |
| After a connection was reset, the fence's claim overtook an acceptance that was bundled already | The writer holds a claim back while a pending answer needs its key to be free |

Naming the answer's key in the claim's condition was not chosen, since a faulty answer may not show which hold it means.

**Tests.** `TestADelayedCopyOfWhatWasRejectedTakesEffectOnlyIfItIsSentAgain` and `TestAKeyThatAPendingAnswerNeedsToBeFreeIsNotSentBeforeThatIsLogged`. `TestAnAnswerWithAnIdentifierHasOneFenceUnderAnyGroup` has the second way.

**Cost.** Any faulty answer logs a claim, once, and is `PDNG` in a stall.

**A regression.** A model that tested this fix found answers to different payments behind one fence, since `NOTPROVIDED` counted as an identifier. Only a UETR or a `TxId` does now.
Answers to two payers' payments still share a fence if they have only the same `TxId`. Each payment has an opening of its own, which `TestAnAnswerOpensAFenceOnlyForItsOwnPayment` requires.
An answer with neither has another fence under a wrong `OrgnlMsgId`, so its first sound copy settles.
