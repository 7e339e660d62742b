# 562: a joiner is seated while it must still abstain (open)

Date: 2027-01-09. Commit: b7a6eef. Status: current.

**How it shows.** A model that ran fresh seeds found it. In `everything` 56701344, a bundle passes its bound of 6 s. The epochs there last 0.8 s, and one validator of five is silent.

**Cause.** A new validator gets a seat 0.2 s after it has rejoined. For the rest of a window it may cast no vote in its committee, and so none for a header with that committee's batch.
With the silent one, neither the fleet nor the committee then has a quorum. That is more than the bound assumes, but the simulator does not count the joiner, which says that it votes.

**Why it is open.** It was found too late for an attempt. The seed is listed as expected to miss its bound.
