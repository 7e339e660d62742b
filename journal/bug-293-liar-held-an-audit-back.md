# One validator held a following audit back

Date: 2027-01-08. Commit: e0575b3. Status: current.

**Found** by a model that tested untried leads. Each trial of a validator that sent no blocks took longer, up to 32 s. One status port that overstates its height also stops the console's balances; that is still open.

**Cause.** A validator's time doubled at each silence, although others served at once.

**Fix.** Once one has served a block, those that were silent for it get no more time than that one.

**Test.** `TestASilentLiarEarnsNoMoreTime`. `TestOnePortThatOverstatesItsHeightStopsNoLookUp` is expected to fail.

**Cost.** A slow honest validator is not waited for while a quicker one serves. Each trial of a silent one still takes 4 s: in one run of 150 s, 17 of 183 calls for settlement got 503.
