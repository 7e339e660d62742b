# Memos are encrypted by default

Date: 2027-01-08. Commit: 648fb4a. Status: current.

**Problem.** Only the details of ISO 20022 were encrypted. A memo in JSON or from Go was logged as it came, though the guarantees said that validators read no memo.

**Choice.** The client encrypts, so every path does. [The format](../docs/reference/formats.md#memos) adds 64 bytes:

| Bytes | For | Without them |
|---|---|---|
| 28 | Nonce and tag | |
| 4 | A mark | A memo under a lost key would look like a raw one, and its retry would be a false conflict |
| 32 | The sender's public key | A client with another key than the roster's would write what nobody can read |

The nonce is a keyed hash of the text, so a retry has the same bytes. With a random one, each retry would need its first copy, which may take a validator.
If a key has changed since, or the first copy is raw, the client fetches that copy and compares the texts.

`Submit` never waits, but encrypting may have to: for the present roster, or to learn whose hold is answered. The entries are then accepted at once, and reach the writer later.

**Cost.** A memo has 1,984 bytes where it had 2,048, and a chain at most 31 memos. `raw_memo` has the former limits. A receipt shows a third party only the text's length.
One request of 16,000 transfers with memos of 100 bytes took 0.55 and 0.63 s, against 0.37 and 0.39 s raw, with the whole network on three cores.

**Test.** A part of `TestPayments` searches the whole log for the texts.
