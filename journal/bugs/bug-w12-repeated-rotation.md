# W12: a repeated rotation was told conflict

Date: 2027-01-05. Commit: 0305e46. Status: current.

**How it showed.** One rotation failed and the next posted. Repeating that one got `conflict`, so a caller could discard the only valid key.
An independent review of changes of roster and keys found it.

**Cause.** A repeat had to make the same bytes, and guessed which key had signed the first.

**Fix.** `Client.Rotate` looks the key up first. If it names a rotation to the same next key, the answer is its result, whoever signed it.
Remembering the signer would have helped only until a restart.

**Test.** `TestRotations` in `client`: in the same client, in one that has only the next key, and after a later rotation.

**Cost.** A rotation waits for a nonce first, and a repeat needs the receipt of the first.
