# `send` misreported a partial payment and a failed refusal

Date: 2027-01-08. Commit: e0575b3. Status: current.

**Found by** a model that tested the ISO 20022 connector. It said that a payment with `ACWC` did not take effect, and exited with 0 for a late refusal whose header was faulty.

**Cause.** One sentence served all statuses, and a faulty message was taken to refuse nothing.

**Fix.** `ACWC`, `AM05` and a late refusal have sentences of their own. A faulty message is read as the gateway reads it.

**Test.** `TestWhatIsSaidOfAMessageThatWasNotMet`.

**Cost.** None.
