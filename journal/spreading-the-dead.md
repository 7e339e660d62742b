# The draw and dead validators

**Problem.** `tidewater tolerance` runs the real draw without a network: each epoch it shows `internal/epoch` one round, signed
by all who are alive, and fences any committee with fewer than 20 of 30. Its first run said that with 288 of 960 down at
random, *every* epoch had a committee without a quorum, however long the draw had had. Nine a committee leaves one seat of
slack, so I first took that for bad luck that nothing could mend. Starting from exactly nine dead in each committee, where
nothing need stall, showed otherwise: the draw itself made the stalls.

Committees without a quorum in successive epochs, 32 × 30, 60 operators, four regions:

| Dead | Before | After |
|---|---|---|
| nine in each | 0 7 0 5 1 4 1 5 0 4 1 2 1 1 0 0 … | 0 in all 30 epochs |
| nine in each, other seats | 0 8 0 9 3 6 6 8 9 10 9 12 11 12 12 10 13 14 … | 0 in all 30 (five runs in all) |
| 288 at random | 9 8 4 11 8 11 11 13 12 14 … | 8 4 4 1 2 0 0 … |
| 288 at random, others | 9 10 8 8 8 8 12 13 9 15 … | 9 5 5 2 1 0 0 … |

**Causes.**

1. The next seating is drawn an epoch early, so the first shuffle after the deaths knew nothing of them: 7 or 8 stalls.
2. A validator was "absent" if it had signed no sealed certificate lately. A fenced committee has none, so its 19 live members
   looked as dead as its 11 dead ones. The next draw balanced those false counts, stalled other committees, and so on: in
   three of four runs the fleet settled at more than ten stalled committees.

**Choice.**

- The state also keeps when each validator's committee last certified. One that its committee went on without is *missing*
  (weight 2); one that had nothing to sign is *unheard* (weight 1). It costs 8 bytes a validator.
- At the turn of the epoch, if the early draw leaves a committee without a quorum of the not-missing, it is drawn again.
  That gives up warm connections for one epoch. Certificates stop at a quorum, so healthy validators far from their leader
  look missing too; the redraw is therefore tried only after some committee has changed its leader.

I expected also to need a cost for a lost quorum that outweighs staying in place. These two left nothing for it to
mend, so I did not build it. I made both changes together, and have not measured either alone. Seal votes
would show who is alive even in a fenced committee, but honest validators hold different sets of them, so they cannot feed
replicated state.

**Limits.** This is the draw alone, with full certificates; it has not been measured on a running 32 × 30 network. Validators
that die in the last few rounds of an epoch are not yet missing at its turn, and can still stall committees for one short
epoch. `TestNineDeadInEveryCommitteeNeverStallOne` keeps the first case, and `tidewater tolerance` prints the second: after
four epochs, 4% of epochs have a stall, down from 100%.
