# S4c: one token's receipts kept the others from theirs

Date: 2027-01-06. Commit: 1704130. Status: current.

**How it showed.** The independent tester who tried to break the fix of [S4b](bug-s4b-reads-of-submissions.md) found it. One token asked for a receipt in a large block on 6,000 connections, and hung up. Another got 503 for its own for 34 s more.

**Cause.** All tokens spend their processor's one quota at the validators, which serve requests in the order of asking, also those whose callers have gone. A token's share counted only the reads that it still waited for.

**Fix.** Each token has a line with 64 places (`client.ReceiptLine`). A receipt waits there before validators are asked, and keeps its place until it is answered, or for two minutes, whatever its caller does.

**Test.** `TestOneTokensReceiptsDoNotHoldUpTheOthers`, on real processes. With the tester's script, the other token's receipt now comes at once.

**Cost.** One token gets at most 64 receipts in each round trip to the validators. If 64 of its own cannot be had, its others wait for those to fail.

**Tried by another.** With four validators, while 2,000 connections asked for a receipt in a block of 16,000 entries, another token got its own within a second. Thousands of receipts, look-ups, returns and proofs of balances, 300 at a time, were
answered as expected, the first two also with one validator frozen. In a stall, revoking a token and stopping the gateway ended their waiting requests at once. After a thaw all others were answered, and no goroutine was left.
**But that fix only narrowed the bug.** After ten processors had sent 16,000 each at once, and beside 25,000 transfers a second, 64 connections kept another token at 503 for as long as they asked, and for 14 s more. Eight did not. It is the same
on an idle log with `history_mib = 16`, for 7 s more, where it was over 80 s before the fix. By the code, one place asks each validator three times, and is given up after about 7 s while those requests still wait there.

**Second fix.** It is in the writer's `receiptRead`, and has two parts.

- A validator whose answer is awaited is not asked again, and a read gives up only 30 s after its last request. That limit keeps a silent liar from holding it for ever.
- A line has at most four requests at any one validator (`reads/window.go`). A request counts until that validator answers, its link breaks or 30 s pass, even if its read has ended. A read that finds no room
  asks the next validator, so a silent liar fills only its own windows. All reads that are in no line, such as the 32 that a client reads ahead, are one more line.

So one token puts at most four blocks ahead of another's request, and four more by reading ahead.

**What was tried and failed.** The first part alone. The 64 places still stood in each validator's queue, and so did requests that another validator had answered. In simulated time, with half a second for each block, reads still failed after 30 s.

**Tests.** `TestOneTokensReceiptsLeaveSomeOfASmallQuota`, on real processes, was the expected failure. In simulated time, `TestASlowReceiptIsAskedForOnceAndAwaited` and `TestOneLinesReceiptsPutOnlyAFewBlocksAheadOfAnothers`
fail without the fix, and `TestASilentValidatorHoldsNoReceiptForEver` without its limit. With the tester's script, the other token's receipts took 0.1 s beside the busy log and 0.2 s with `history_mib = 16`, and the greedy token's kept coming.

**Cost of the second fix.** A line, or a Go client without lines, gets four receipts in each round trip to a validator, and turns to more validators after 200 ms without room. On one machine, 3,000 receipts took 8.3 s, against 9.0 s before;
it was not measured over long links. If a validator is silent and no other has the block, the error comes after 30 s, or up to a minute for a read that had to wait for room, where it took 7 s. A request that is lost on a live link
is repeated only as told below. The blocks that are read to confirm a seal with a retired key are outside the windows. No format changes.

**The second fix caused a new bug,** which the independent tester of that fix found. All four validators were killed for 8 s, and meanwhile a token asked for four receipts. Once payments committed again, that token got 503 for every
receipt for 21 s more. A request for a validator that is down already waits in the link's queue, and is dropped after 5 s. A link tells only once that it is down, so nobody heard of that, and the request kept its place for 30 s.

**Third fix.** The connections now tell of each way in which they lose a request.

- `PoolOptions.Dropped` names each request that will never be sent: it grew stale, its queue overflowed, or the validator is not in the pool's roster. `Writer.Dropped` frees its place, and the read may ask again. That counts as one of its three tries.
- A client takes a validator's goodbye for a broken link. The validator forgets the requests either way.
- The error said that no validator holds the block. It now says that none that could be reached gave it.

A liar gains nothing: it could free its own windows already, by refusing or by hanging up. The writer's other requests hold no places and have short timers, so they ignore the news.

**What was weighed.** Forgetting a validator's requests when its link comes up again. That misses a queue that overflows on a live link, and a first dial that takes over 5 s. It also asks twice for whatever was still queued.

**Tests.** `TestReceiptsAskedForInAnOutageHoldUpNoneAfterIt` on real processes, `TestDroppedRequestsForReceiptsAreMadeAgain`, `TestAClientHearsOfEachRequestThatIsDropped` and `TestAClientHearsOfAValidatorsGoodbye` all fail without it.
With the tester's script, the receipts that were asked for in the outage, 4 or 16, and a new one all came as soon as payments committed.

**Cost of the third fix.** By the code, a read that reaches no validator ends after its three tries, in 15 to 20 s, where it took 30. A request that a validator has taken and does not answer still holds its place for 30 s. No format changes.

**Tried by another.** With the second fix, four validators and `history_mib = 4`, one token flooded on 64 connections for 45 s. Another always got its receipt within a second, also while validators were killed or frozen in turn, and beside
a liar that crawled or gave false answers. A rolling restart under 64 readers failed no receipt. That tester found the outage above, and tried the third fix at f4e5ed4: after all validators were killed for 8 or 21 s, or frozen for 8 s,
the token's next receipt came within a second. The 4 or 64 that it had asked for while they were dead all came too. Archives, retired keys and long links were not tried.

A second tester had 16 readers ask for receipts through a rolling restart by SIGTERM, and then a stop of all four validators for 7 s. All 2,255 came, for the right positions, and the slowest took 9.1 s.

**A further bug of the second fix.** A fresh seed of the simulator found it: `narrow-link`, 920000083. A partition lost the request or the answer at every validator, and no link was heard to break, so the read waited out its 30 s.
A read that can ask nobody new now repeats one request after 20 s. Repeating after 10 s made slow validators work twice, which an earlier test refused. `TestAReceiptComesAlthoughEveryAnswerWasLost` fails without that, and the seed passes. It costs at most one more
request for a receipt. It was not shown on real processes, where a connection loses nothing unless it breaks. An independent tester got its receipts after kills and freezes, and only read this case.

**The second fix was slow over long links.** With a round trip of 600 ms, each case of `TestAGatewayGetsThroughManyEntriesFromBeforeItsHorizon` took 99 to 111 s of its 120, where 19 s are possible. A read that
is unanswered after 200 ms asks another validator too, so four validators' windows held only about six different receipts.

| Option | Each case took | Verdict |
|---|---|---|
| A window of 32 | 24 to 26 s | One token puts 32 large blocks ahead of another's request, at every validator |
| A window in bytes | Not built | Nobody knows a block's size before asking, and its cost depends on the validator's quota |
| A validator may have as many requests as it has given receipts in the last second | 29 to 32 s, and 57 s for returns | The window grows slowly |
| The same, in the last 1.6 s | 26 to 32 s, and 44 s for returns | Chosen |

The last two rows were measured on cores that the simulator kept busy. Only receipts that verify count, and at most 64. Each line still has its own four places at every validator.

A token could earn that room with small blocks and spend it on large ones. In simulated time this swamped three or four of four validators. So only one validator at a time may have requests beyond a line's four.
`TestReceiptsFillALongLink` fails with the old window, and `TestRoomThatSmallBlocksHaveEarnedHoldsUpNoOtherLine` without the last rule. The earlier tests are unchanged.

**Its cost.** If that one validator is the only one that can give a block, another token waits there for about 1.6 s under a steady flood, and for up to 64 large blocks after such a change of size.
