# An instant payment outlasted its time limit

Date: 2027-01-09. Commit: 2e56cfb. Status: current.

**Found by** the project's own tests, and again by a model that checked the promises. Behind 70 large messages of its token, a payment with a limit of 4 s was final after 24 s.

**Cause.** A token's messages are read in turn, and a limit runs from the reading.

**Fix.** Messages of up to 32 KiB have a line of their own. The same payment is final after 4.2 s.

**Test.** `TestATokensMessagesWaitForTheirTurnToBeRead`.

**Cost.** A token can keep all cores reading, where it had half. A larger message that states no `AccptncDtTm` still has its limit counted from its turn.

The test was seen to fail without the fix.
