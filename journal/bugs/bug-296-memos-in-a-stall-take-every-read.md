# In a stall, one token's memos shut out every other token

Date: 2027-01-08. Commit: e0575b3. Status: current.

A model that tested the gateway found it. After 4,300 requests with memos in a stall, another token's look-up got 429, and its retry of a paid transfer stayed pending.

**Cause.** Each submission waited for the present in a read of its own, which outlasted its request and so was in no token's share.

**Fix.** They share one read (`client/present.go`), and tell retries by the index, which takes none. The fix costs nothing.

**Test.** `TestNoAnswerContradictsAnother`.
