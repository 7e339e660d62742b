# 650: some rejections that came of a header had no fence

Date: 2027-01-09. Commit: d79a3ef. Status: superseded by [one verdict](../one-verdict.md).

**Found by** a model that followed a lead on [416](bug-416-rejected-and-paid-by-a-waiting-copy.md). One delayed copy was paid after `RJCT` in four cases: the header contradicted an element, the message's version lacked one,
a `PmtInf` gave the debtor's account another currency, or it made the payment too large.

**Cause.** A fault counted as the transaction's own if its path lay inside the transaction. A pain.001's transaction that broke its version's schema was not even looked up.

**Fix.** Every fault that reading finds in an identified transaction is fenced. Marking the four places was not chosen, since the next check could forget it again.
A fence belongs to the contents, so a corrected transaction does not meet it.

**Test.** `TestARejectionIsFencedThoughItNamesTheTransactionsOwnElement`, which failed without the fix. On the real programs, none of the four copies is paid now.

**Cost.** One claim for each different faulty transaction, and its `RJCT` waits for that. So a standby that gets one takes the generation, as with any work.
