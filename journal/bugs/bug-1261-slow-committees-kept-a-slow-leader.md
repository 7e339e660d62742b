# 1261: slow leaders of committees kept a slow leader of the seal in office

Date: 2027-01-10. Commit: f5e8dba1. Status: current.

**Found by** a model that tested the changes to the seal. No release had it.

**How it showed.** In two committees of seven, both leaders heard everything 120 ms late, and the seal's leader 180 ms. It was kept, with a p99 of 1.2 s. 5151f1b8 replaced it in 2 s, and then had 0.33 s.

**Cause.** A voter allows a height four times what its own committee's vote takes, and that committee's leader can slow its vote.

**Fix.** That counts only with four committees or more. It then takes the leaders of over half of them. Liars in so many places gain as much under 5151f1b8, by sending their batches late.

**Cost, and what is left.** A fleet of under four committees still replaces sound leaders when all its votes become slow. In a larger one, slow links at most committees' leaders still excuse the seal's: with four, a second tester saw a p50 of 1.13 s, against 0.45 s with 5151f1b8.
We know of no measure of a quorum's time that no leader touches, short of every member asking its whole row, which would add a thousand handshakes for each committee just when the fleet is slow.

**Test.** `TestTwoSlowLeadersOfCommitteesKeepNoSlowLeaderOfTheSeal` fails with two and three committees without the fix. `TestSlowLeadersOfAllCommitteesKeepNoSlowLeaderOfTheSeal` shows what is left, and is expected to fail.
