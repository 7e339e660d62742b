# 1452: the steps of a straight upgrade left the log stopped

Date: 2027-01-10. Commit: 1735a326. Status: current.

**Found by** a model that followed [the steps](../../docs/reference/old-ledgers.md#a-network-of-protocol-3-or-4) from c7b185c and e0575b3 on real processes. The validators waited for processors, without end.

**Cause.** The steps stop every validator at once, so half of the processors must then speak. The folders of those builds' gateways do not say that they saw the log stop. The tests of old folders start them by `dev`, which has the waiver.

**Fix.** The guide was at fault, since the wait is right. Its second step now gives the waiver, with which the finder's script passes.

**Test.** `TestTheStepsThatStopAnOldNetworkNameTheWaiver` failed without it. It only reads the page.

**Cost.** None.
