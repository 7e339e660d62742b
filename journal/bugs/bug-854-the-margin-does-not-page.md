# 854: the page for a fleet with no margin was silenced or late

Date: 2027-01-10. Commit: 5151f1b8. Status: current.

**Found by** two models, which tested the operators' tools and other systems' reported failures.

**How it showed.** With one validator of four cut off, or with a clock 10 s wrong, `FleetMarginGone` never paged. With one dead, it paged after four minutes.

**Cause.** Three things passed for a present vote.
A validator that was cut off counted by the log's clock, which stood still there, so it went on showing a margin of 1. The rule took the highest of three minutes' samples, and so a dead validator's last. One with a wrong clock still prepared batches, so its leader reported it as present.

**Fix.** A validator gives NaN once it has had no block for 10 s. The rule takes the newest samples that there are.
A validator whose clock has kept it from voting on sealed headers for 10 s casts no votes in its committee, until a seal fits its clock again.

**Also considered.** Counting only the signers of seals would page for a sound fleet, since a seal stops at a quorum and the same validators are always the fastest. A flag in each prepare would change the messages.

**Tests.** `TestAValidatorWhoseClockKeepsItFromSealingDoesNotAttend` draws the validator and its error. It failed without the fix, and so did `TestAValidatorThatGetsNoBlocksDoesNotKnowTheMargin` and two cases in `deploy/prometheus/alerts_test.yml`.

**Cost.** A wrong clock now counts as a fault in the committee's PBFT too. It already did in the endorsement that each batch needs. If that validator leads its committee, the view changes once.
