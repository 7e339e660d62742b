# A corrected file stayed rejected

Date: 2027-01-08. Commit: e0575b3. Status: superseded by [one verdict](../one-verdict.md).

**Found by** a model that tested the fixes. Its debtor's bank was not listed, and it got `AC01` again with `DbtrAgtAcct`.

**Cause.** The key of a logged rejection left out that account, which a pain.001 gives outside the transaction.

**Fix.** The key has it.

**Test.** `TestInstantPayments`, part "unlisted at one gateway".

**Cost.** None.
