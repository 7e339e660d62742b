# 863: while the authority is suspended, a bank with a replaced key can send no message

Date: 2027-01-10. Commit: 5151f1b8. Status: current.

**Found by** a model that tested as a bank. The authority was suspended, and a bank lost its key and its folder. Its messages with a `TxId` got 503 until the reinstatement, and nothing said why.

**Cause.** A release is a notice from the authority, which the log refuses while that is suspended. The authority's gateway held it back without a word, and the manual said that a suspension stops only issues and redemptions.

**What is mended.** The 503, the authority's log and the manual now name this cause.

**What is not.** The wait remains. The authority is suspended when its key may be a thief's, and a processor believes a release: one with false wrappers would tell it that it had deposited nothing, and its old `TxId`s could be paid again.
So letting the notice pass, which would need a new protocol, trades this wait for a second payment. No other entry of the authority's is safer for being of another kind.
The bank can still send answers, inquiries and payments with only a UETR, and `--former-key-file` or a gateway's `taggers` end the wait.

**Test.** `TestASuspendedAuthorityHoldsUpNoBanksMessages` is expected to fail on the wait. It requires both explanations, and that the reinstatement ends the wait.

**Cost.** None, since only messages have changed.
