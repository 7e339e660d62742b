# The console's balances went backwards

Date: 2027-01-08. Commit: e0575b3. Status: current.

**Found** by a model that tested the books. On an idle log, one look-up was at position 2,310,001, and the next at 1,980,001.

**Cause.** Each began at the checkpoint, and answered from wherever it was after a second.

**Fix.** A look-up goes on from the account's last one, and answers only at or above the highest position of any earlier balance.

**Test.** `TestABalanceIsBuiltFromASealedCheckpoint`.

**Cost.** A new account's look-up may take longer, or need a second try.
