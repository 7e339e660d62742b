# S5a: memos were encrypted to a key that had been replaced

Date: 2027-01-05. Commit: 0305e46. Status: current.

**How it showed.** By reading. If an amendment gave a processor no sound memo key, other gateways fell back on its former one, which may be the stolen one.
An independent review of the gateway, the ledger and the client found it.

**Fix.** Only the present key is tried. If it is not sound, the memo is for its sender alone, and the payment goes on without its details.

**Test.** `TestNothingIsEncryptedToAKeyThatHasBeenReplaced`, which fails without the fix. It was not tried on real processes.

**Cost.** None.

**Tried by another.** By reading, and its test was run again. Nothing broke.
