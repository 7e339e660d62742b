# 1300: a restart order made kept accounts' profiles unreadable for good

Date: 2027-01-10. Commit: 20c686d4. Status: current.

**Found by** a model that tested the operator's tools. The fix of [806](bug-806-an-order-gave-an-account-away.md) had caused it.

**How it showed.** After an order, every profile of one page got 503, and no validator became `complete`. The only copy of that page was on a late survivor, or in a backup whose `profiles/` was newer than its log.

**Cause.** That copy also had the profiles of accounts that the lost blocks had opened. The store knew those by lying beyond the book's count of accounts. An order now adds their numbers to that count, so they counted as part of the page, whose hash then never fitted.

**Fix.** The salvage of a page that nobody has whole leaves out the numbers that orders have left out, which it reads from the blocks that they kept. Without such a block it takes the first cells that give the sealed hash.
It also tries its own copy and each peer's alone. So it does not matter how a folder came by those cells, and one that is spoilt already is mended.

**Not chosen.** Emptying the cells when an order is obeyed misses a validator that restores a later checkpoint, and mends no folder. The cut still empties them under protocol 6, where their numbers are given out again.

**The same mistake elsewhere.** Nothing else tells lost accounts from kept ones by the count. A mirror goes by the tips, and balances come from a checkpoint that the cut has kept.

**Cost.** Those profiles come back with the second sweep, after about 20 s in the tester's scripts. A validator salvages four pages in a sweep, so 60 processors' can take three minutes.
If an order left out so few numbers that later accounts share the page, it takes one validator that has the order's block whole.

**Test.** `TestTheProfilesOfLostAccountsSpoilNoKeptOnes` draws the folder and the gap. All six seeds fail without the fix. Both of the tester's scripts now pass.
