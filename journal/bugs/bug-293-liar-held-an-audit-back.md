# One validator held a following audit back

Date: 2027-01-08. Commit: e0575b3. Status: current.

**Found** by a model that tested untried leads. Each trial of a validator that sent no blocks took longer, up to 32 s. One status port that overstates its height also stopped the console's balances.

**Cause.** A validator's time doubled at each silence, although others served at once. The console asked only for the height that one port gave.

**Fix.** Once one has served a block, those that were silent for it get no more time than that one. While one is known to serve, another has 0.5 s, eight times for each block.
If more validators lack a height than may lie, the console tries the heights that they give.

**Tests.** `TestASilentLiarEarnsNoMoreTime`, `TestTheTrialOfASilentValidatorIsShort` and `TestOnePortThatOverstatesItsHeightStopsNoLookUp` fail without the fixes.

**Cost.** A slow honest validator is not waited for while a quicker one serves. In a run of 150 s, 6 of 193 calls for settlement got 503, and 17 of 183 before the short trials.

**Those six** were the surveys, each of which waits 4 s for a silent validator. A follower now reads on while its survey runs, and weighs the result when that has ended.
`TestAFollowerReadsOnWhileItsSurveyWaitsForASilentValidator` fails without that. The survey at a start, or after a stall, still comes first.

**Found by CI.** `TestTheTrialOfASilentValidatorIsShort` failed in 3 runs of 24. Prompt refusals used up the short trials, so a silent validator got the whole wait. Only trials that time out now count.
