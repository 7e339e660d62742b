# L3: leaders chose their successors

Date: 2027-01-05. Commit: 0305e46. Status: current.

**How it showed.** Lying leaders reported every honest member as missing. Within seven epochs liars led all eight committees, and censored without end. With true reports, a deposed censor came first again in the next epoch.
An independent test of faults and liars on real processes found it.

**Cause.** A batch's attendance, which is its leader's word, ranked the next epoch's leaders. And each epoch forgot who had been deposed.

**Fix.** The ranking is gone. A committee's leaders stand in one line that lasts from epoch to epoch, and the deposed go to its back ([the reasons](../bounding-liars.md)).

**Tests.** `TestWhoLeadsACommitteeNext`, `TestADeposedLeaderDoesNotComeFirstAgainInShortEpochs` and `TestALeaderThatWasJustDeposedDoesNotBeginTheNextEpoch`.

**Cost.** The next in line may be dead or slow, which costs its committee a slot or two.

**Tried by another.** By reading only: attendance now reaches nothing but the deal of seats, and the line of leaders is drawn from the sealed views and the seed. 1,200 fresh seeds passed.
