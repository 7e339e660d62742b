# 885: votes that a header does not need put off its second try

Date: 2027-01-10. Commit: 5151f1b8. Status: current.

**How it showed.** A model that tested 240 validators cut a region off for 3 s in every 6. Afterwards the p99 was 5.3 s. One committee had not committed a header, and the region's 60 validators reached that height one by one.
The second try came after 1.9 s. The header was then too old, and voters replaced the leader. On 60 real validators, a header was given up after 2.0 to 2.8 s with late votes, and after 1.0 to 1.7 s without.

**Cause.** Any new vote began the leader's wait again, even one that the header does not need (`abandonIfWithheld` in `seal/compose.go`). Liars could time their votes so too, which was not tried.

**Fix.** Beyond a quorum of the fleet, only votes of the lacking committees begin the wait again. It costs nothing that we know of.
That header had failed because its committee changed view 30 ms after the draft. Members now [commit what they held when they left](../a-slow-seal-slows-no-other.md), so that seldom needs a second try.

**Tests.** In `TestVotesThatAHeaderDoesNotNeedPutOffNoSecondTry`, the second try came after 800 ms, and now after 300. In `TestAChangeOfViewSeldomSpoilsAHeader`, 16 changes of view cost 8 to 14 second tries without the second rule, and may cost two.
