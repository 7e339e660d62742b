# 837: a console showed a payment that an order had given up

Date: 2027-01-10. Commit: 5151f1b8. Status: current.

**Found by** a model that tested other testers' leads.

**How it showed.** A console had genesis, and the status port of one validator that had missed a restart order. It gave the lost payment with a receipt, and passed that receipt.

**Cause.** The roster came from the status port, and one seal under it was enough. Lost blocks have such seals.

**Fix.** Before a look-up believes anything, `ruleOutOrders` needs a block that the roster has sealed in the last 5 s, or else the amendments of more validators than may lie. If so many tell of an order, the console goes by that order's roster.
[Audits](bug-834-lost-blocks-fail-audits.md) have the same rule.

**Also considered.** Asking f+1 validators at every look-up would take 320 connections in the largest fleet. Requiring f+1 witnesses of each old header would fail for blocks that only a few archives have.

**Test.** `TestAConsoleOfAnOldDiskShowsNothingThatAnOrderGaveUp` failed without the fix.

**Cost.** One more block is fetched, at most once in 5 s. While the log stalls and no more than f validators answer, look-ups fail, and say why.
