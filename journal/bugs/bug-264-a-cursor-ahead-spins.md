# A cursor that was ahead of the log made a gateway spin

Date: 2027-01-08. Commit: e0575b3. Status: current.

**Found by** a model that tested the ISO 20022 connector. The handler outlasted its caller, a revocation and SIGTERM.

**Cause.** A queue in the cursor could not be emptied before the history reached it, and the loop neither waited nor ended while it had one. After the wait, the context no longer showed a cancellation.

**Fix.** The fetch waits for the history to reach the cursor, and answers 503 if it does not. The loop asks whether the whole request has been broken off.

**Test.** `TestInstantPayments`, part "cursors that are wrong".

**Cost.** None.
