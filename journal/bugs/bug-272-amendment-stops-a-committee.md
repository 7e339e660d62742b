# 272: an amendment left a committee without a quorum

Date: 2027-01-08. Commit: e0575b3. Status: current.

**How it showed.** Two of a committee's four members were re-keyed at once, and payments stopped for two epochs. A model that followed up other testers' leads found it.

**Cause.** `amend submit` counted committees only for a switch of protocol.

**Fix.** It refuses a change that takes voters from a committee and leaves it short. A leaver counts as lost if a joiner may get its seat.
Requiring a quorum in every committee would be simpler, but would refuse to replace the dead members of a stalled one.

**Test.** `TestNoCommitteeMayLoseItsQuorum`.

**Cost.** Such a change takes two amendments, or `--accept-risk-of-stall`. The check sees the seats as they are, so a draw can still put two changed validators together.
