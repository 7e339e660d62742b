# 1323: a sound call got 410, because a key that the gateway had made up was too old

Date: 2027-01-10. Commit: 5151f1b8. Status: current.

**Found by** a model that tested the gateway. With a clock that was slower than the horizon, a limited token's acceptance under a fresh key got 410 `beyond_horizon`, 8 times of 8.

**Cause.** To be sure of the present, `CatchUp` looks up a new key. That was dated by the machine's clock, and its error reached the caller. A stall that outlasted the horizon did the same.

**Fix.** The key is dated by the log's clock, and another is made if it grows too old. `Present` in `deputy/present.go` had the second flaw too.

**Test.** `TestCatchingUpOutlastsAStallThatIsLongerThanTheHorizon` fails without the fix. Simulated time has only one clock, so the slow one is shown only by the finder's script, in which all 8 were then committed.

**Cost.** None.
