# 1269: a key that was committed went back to pending

Date: 2027-01-10. Commit: 5057ecda. Status: current.

**Found by** the black box's scenario `blackout`, once.

**How it showed.** A gateway with a short horizon had lost its folder. It answered a retry with `committed`, and 1.7 s later a look-up of that key with `pending`.

**Cause.** This was read from the record and the gateway's log. Its deputy gave the first answer. An earlier retry still waited at its own client, for which the key was by then beyond the horizon.
Such a retry is told `forgotten` only after the client's first swap, and look-ups meanwhile called the key pending.

**Fix.** A client that can have sent nothing yet answers the look-up of a forgotten key as it would without the retry, so the gateway gives 410. A gateway with `--forward` still says `pending`, since it may have passed the entry on.

**Cost.** None.

**Test.** `TestARetryOfAForgottenKeyDoesNotMakeItPending`.

**Expected to fail.** `TestARetryOfAForgottenKeyDoesNotMakeItPendingAtAForwarder` shows what is left under `--forward`.
