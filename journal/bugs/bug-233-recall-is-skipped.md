# A recall got `ACTC`, and was never delivered

Date: 2027-01-08. Commit: e0575b3. Status: current.

A model that followed up other testers' leads found it. The payee's gateway had a horizon, and could not reach the archives for 35 s.
Its fetch passed over the recall of an old payment, and gave a later cursor.

**Cause.** `ErrUnavailable` stood both for "pruned everywhere" and for "nobody answered", and the gateway skipped the message on it.

**Fix.** `ErrGone` says that every validator has said that it lacks the block. No message is skipped on either. Silence gives 503, and the cursor stays.
`ErrGone` gives 422 `inexpressible`, which names the position and the cursor with which to go on.

**Tests.** `TestABlockIsGoneOnlyIfEveryValidatorSaysSo` and `TestARecallWaitsWhileItsPaymentCannotBeRead`.

**Cost.** Later messages wait behind such a recall for as long as no archive answers, unless the payee asks a gateway without a horizon.
