# W2r: a return with a young key was `forgotten`, because its payment was old

Date: 2027-01-05. Commit: f94e435. Status: current.

**How it showed.** A return was committed at a gateway without a horizon. Its retry, seconds later at one with a horizon, got `forgotten`. So did a new return of that payment.
The independent check of the promises found it.

**Cause.** A return is chained to a claim whose key has the payment's date, and a chain with a forgotten key is `forgotten` at once. The return's own key was sought only in
the index, which had yet to get the block that the other gateway had answered from.

**Fix.** Such a chain first goes by its own keys, with a lookup, which waits for a seal that is younger than itself. If one is logged or pending, the chain gets that answer. If one is
old, it is `forgotten`. A first fix refused any other with 410, which still broke the promise that a young key gets the same answers with a horizon as without.

Now the writer searches the log for the keys of the payment's turns (`pending/recall.go`, `reads/recalls.go`). It walks back from its head by hashes, until a block shows that no key of that date can be
in it or before it. The search covers the log up to where it began, and the index covers it after its floor. A turn counts as free only while those two meet. If the floor has moved on, the blocks between are read too.
The turns then work as without a horizon, so a claim is logged once, and returns add up to no more than was paid.

**Tests.** `TestTheReturnOfAnOldPaymentGoesByItsOwnKey`, on real processes, has a gateway with an empty folder add up a return from before its horizon. It fails without the fix. In the writer:
`TestRecalledKeysAreAnsweredForAndNeverLoggedTwice` and `TestSearchesAreSharedAndBoundedAndOutlastTheirCallers`. The judge of `test/check` excuses neither `forgotten` nor 410 by the payment's age.
The black-box scenario `returns` was run again.

**Cost.** Such a return waits while the processor's part of the log is read, back to the payment. That is long for an old payment of a busy processor, and was not measured. It stays `pending` if no validator has those blocks.
A writer walks at most four times at once, each for all who were waiting, and keeps at most 512 searches of 4 KiB and the turns found. They are lost at a restart. No format changes.

**Tried by another.** Nothing returned more than was paid. On real processes, eight callers raced to return six old payments through two gateways with different horizons, which were killed ten times and
wiped four times, with a validator down. Each payment was returned exactly, also one whose 140 turns took two searches. With five of seven validators pruned and both archives down, a new return got 503,
and with one archive back it was added up rightly. `TestALiarCannotHideAKeyFromASearch` doctors the answers in four ways. By reading, the cost is bounded in memory and in requests under way, but not in time:
four long searches make others wait, and a payment needs one search for each 128 of its returns. Two wrong answers nearby are [W2s](bug-w2s-a-chain-that-returns-too-much.md) and [W2t](bug-w2t-a-paid-retry-was-refused.md).
The test on real processes failed once in five runs under the race detector, since it did not wait for the timer that wakes its gateway. Now it does.
