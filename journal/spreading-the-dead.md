# The draw and dead validators

Date: 2027-01-04. Commit: 26ef5fb. Status: current.

*The draw still tells the missing from the unheard, and spreads both. The second draw and the weights that grow with age are gone: a plan is now drawn only seconds
ahead, and attendance comes from what committees' leaders report. The figures are from before that.*

**Problem.** `tidewater tolerance` runs the real draw without a network: each epoch it shows `internal/protocol/epoch` one round, signed
by all who are alive, and fences any committee with fewer than 20 of 30. Its first run said that with 288 of 960 down at
random, *every* epoch had a committee without a quorum, however long the draw had had. Nine a committee leaves one seat of
slack, so I first took that for bad luck that nothing could mend. Starting from exactly nine dead in each committee, where
nothing need stall, showed otherwise: the draw itself made the stalls.

Committees without a quorum in successive epochs, 32 × 30, 60 operators, four regions:

| Dead | Before | After the first two changes below |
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

I made both changes together, and have not measured either alone.

**That was not enough, and my model hid it.** I had let every live member sign. A real certificate stops at 20, so with 21 alive
the slowest looks as missing as the nine dead. That makes 320 missing for 320 places, which the draw cannot pack exactly. With
certificates of the first 20 (nearest regions first, and the same validators always slowest), all five runs from nine dead in each
stalled again, up to six committees at once, and 288 at random never recovered.

| Option | Result with such certificates |
|---|---|
| A cost for a lost quorum that outweighs staying in place | Not built: healthy committees also have exactly ten missing, so it could stop the quarter from moving |
| Learn who is alive from seal votes | Not possible: honest validators hold different sets of them |
| **Weight 2, 3, then 4 with each epoch missing** | Nine in each: no stall in 20 runs of 30 epochs. At random: none after epochs 4, 4 and 6 |
| Weight 2, then 3 | The same for nine in each. At random: none after epochs 6, 4 and 6 |
| Weights 2 to 8, unheard 3 | The same for nine in each. At random: none after epochs 7, 6 and 7 |

Age works because the slow are heard now and then, under a nearer leader or when they are needed, and the dead never.

**Limits.** This is the draw alone; it has not been measured on a running 32 × 30 network. Validators that die in the last few
rounds of an epoch are not yet missing at its turn, and can still stall committees. `TestNineDeadInEveryCommitteeNeverStallOne`
keeps the first case, with certificates of 20, and fails without the weights. `tidewater tolerance` prints the second: from the
fifth to the twelfth epoch, 12.5% of epochs have a stall.
