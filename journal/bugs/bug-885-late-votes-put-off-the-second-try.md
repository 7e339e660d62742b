# 885: votes that a header does not need put off its second try (open)

Date: 2027-01-10. Commit: 5151f1b8. Status: current.

**How it showed.** A model that tested 240 validators cut a region off for 3 s in every 6. Afterwards the p99 was 5.3 s. One committee had not committed a header, and the region's 60 validators reached that height one by one.
The second try came after 1.9 s. The header was then too old, and voters replaced the leader. On 60 real validators, a header was given up after 2.0 to 2.8 s with late votes, and after 1.0 to 1.7 s without.

**Cause.** Any new vote begins the leader's wait again, even one that the header does not need (`abandonIfWithheld` in `seal/compose.go`). Liars could time their votes so too, which was not tried.

**Status: open.** Beyond a quorum of the fleet, let only votes of the lacking committees begin the wait again. A prototype took 1.1 to 1.3 s with late votes. The simulator's seeds were not run on it.

**Test.** `TestVotesThatAHeaderDoesNotNeedPutOffNoSecondTry` is expected to fail: the second try comes after 800 ms, and without those votes after 350. It passes with the prototype.
