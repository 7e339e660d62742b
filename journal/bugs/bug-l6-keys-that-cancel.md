# L6: vote keys that cancel stopped view changes

Date: 2027-01-05. Commit: 0305e46. Status: current.

**How it showed.** Liars registered the keys k and −k. At 10 × 7 the log stopped for minutes.
An independent review of consensus found it.

**Cause.** Each of their reports verified, and their sum did not. The leader found no forger and kept them. It counted them as heard, so it never went after the reports that it lacked.

**Fix.** Votes that verify one by one and not together are dropped. No honest vote is among them: keys prove possession, so liars cannot cancel an honest one. Refusing such keys at
founding cannot work, since any subset may add up to zero. The liars can send their votes again, but only within their allowance.

**Test.** `TestVoteKeysThatCancelCannotStopViewChanges`, with real BLS, in which three blocks now take 2 s.

**Cost.** None.

**Tried by another.** The test fails without the fix. Only votes whose keys add up to zero are dropped, so no honest one is. But the class is wider: any sum that has not been checked
counts as heard until there is a quorum. Forged sums can thus hide which rows are missing, and cost an honest leader its turn (L6a).
