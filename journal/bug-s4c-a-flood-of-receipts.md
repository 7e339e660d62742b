# S4c: one token's receipts kept the others from theirs

Date: 2027-01-06. Commit: d7805bf. Status: current.

**How it showed.** The independent tester who tried to break the fix of [S4b](bug-s4b-reads-of-submissions.md) found it. One token asked for a receipt in a large block on 6,000 connections, and hung up. Another got 503 for its own for 34 s more.

**Cause.** All tokens spend their processor's one quota at the validators, which serve requests in the order of asking, also those whose callers have gone. A token's share counted only the reads that it still waited for.

**Fix.** Each token has a line with 64 places (`client.ReceiptLine`). A receipt waits there before validators are asked, and keeps its place until it is answered, or for two minutes, whatever its caller does.

**Test.** `TestOneTokensReceiptsDoNotHoldUpTheOthers`, on real processes. With the tester's script, the other token's receipt now comes at once.

**Cost.** One token gets at most 64 receipts in each round trip to the validators. If 64 of its own cannot be had, its others wait for those to fail.
