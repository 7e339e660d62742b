# 561: an endorsement that was kept from the leader silenced its voters

Date: 2027-01-09. Commit: e7bd53e. Status: current.

**How it showed.** A model that ran fresh seeds found it. In `forkers` 56100013, an honest leader of the seal heard six prepares of seven for its whole tenure. Two liars followed it, and a bundle passed the bound.

**Cause.** A liar added up the endorsement first, and showed it to three voters. The leader had shunned that liar. Voters that have the endorsement pass on no more prepares, and nobody asked them to commit.

**Fix.** Such a voter answers a repeated draft with the endorsement (`seal/receive.go`). A committee's members send their prepares straight to their leader, so no other member can add them up.

**Test.** `TestAVoterShowsTheEndorsementToALeaderThatStillAsksForIt` fails without it. In that seed the longest wait is now 2.1 s.

**Cost.** One certificate for each draft that comes over 60 ms after the endorsement.
