# S4c: one token's receipts kept the others from theirs

Date: 2027-01-06. Commit: d7805bf. Status: current.

**How it showed.** The independent tester who tried to break the fix of [S4b](bug-s4b-reads-of-submissions.md) found it. One token asked for a receipt in a large block on 6,000 connections, and hung up. Another got 503 for its own for 34 s more.

**Cause.** All tokens spend their processor's one quota at the validators, which serve requests in the order of asking, also those whose callers have gone. A token's share counted only the reads that it still waited for.

**Fix.** Each token has a line with 64 places (`client.ReceiptLine`). A receipt waits there before validators are asked, and keeps its place until it is answered, or for two minutes, whatever its caller does.

**Test.** `TestOneTokensReceiptsDoNotHoldUpTheOthers`, on real processes. With the tester's script, the other token's receipt now comes at once.

**Cost.** One token gets at most 64 receipts in each round trip to the validators. If 64 of its own cannot be had, its others wait for those to fail.

**Tried by another.** With four validators, while 2,000 connections asked for a receipt in a block of 16,000 entries, another token got its own within a second. Thousands of receipts, look-ups, returns and proofs of balances, 300 at a time, were
answered as expected, the first two also with one validator frozen. In a stall, revoking a token and stopping the gateway ended their waiting requests at once. After a thaw all others were answered, and no goroutine was left.
**But the fix only narrows the bug.** After ten processors had sent 16,000 each at once, and beside 25,000 transfers a second, 64 connections kept another token at 503 for as long as they asked, and for 14 s more. Eight did not. It is the same
on an idle log with `history_mib = 16`, for 7 s more, where it was over 80 s before the fix. By the code, one place asks each validator three times, and is given up after about 7 s while those requests still wait there.

**Still open.** That remainder is `TestOneTokensReceiptsLeaveSomeOfASmallQuota`, which is expected to fail. The likely fix is in the writer's `receiptRead`: ask no validator again, and do not give up, while its answer is awaited on a live link.
It has not been tried. It changes the protocol's package, and must not let a silent liar hold a read for ever. The 32 receipts that a client reads ahead are outside the line too.
