# 562: a joiner is seated while it must still abstain (open)

Date: 2027-01-09. Commit: b7a6eef. Status: current.

**How it shows.** A model that ran fresh seeds found it. In `everything` 56701344, a bundle passes its bound of 6 s. The epochs there last 0.8 s, and one validator of five is silent.

**Cause.** A new validator gets a seat 0.2 s after it has rejoined. For the rest of a window it may cast no vote in its committee, and so none for a header with that committee's batch.
With the silent one, neither the fleet nor the committee then has a quorum. That is more than the bound assumes, but the simulator does not count the joiner, which says that it votes.

That run is under protocol 3, whose draws ignore who has started. Protocol 5 passes a joiner over if it has anyone better, but counts on it from its first vote in a seal, which is a window too soon.

**What was tried.** In code that was not kept, a reserve says that it votes only once it could in a committee. The bundle waits 6.494 s as before: the joiner enters the fleet and takes its seat in one block, so it is never a reserve.
Keeping it out of seals for that window was not built. In this run the fleet has no quorum without it, so the window would never be sealed.

The seed is listed as expected to miss its bound.
