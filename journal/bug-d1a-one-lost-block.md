# D1a: one block that nobody had kept all older ones from being fetched (partly open)

Date: 2027-01-05. Commit: f94e435. Status: current.

**How it showed.** By reading, and then in a test. Every peer lacked block 37 of 59. After an hour of simulated time, a wiped validator still lacked blocks 1 to 40.
So each disk that was replaced took away a copy of blocks that could have been saved. It never said `complete`.
Who found it was not recorded.

**Cause.** There were three. A hole is filled from the top, since each block is known by the one above it, and a missing block ended that descent. Blocks are asked for eight at a time from the
lowest, so those just above the missing one never came either. And the list of peers was made once, so one that joined while the hole lasted was never asked.

**Fix.** Eight blocks that fail are asked for one by one, so all above the missing one come. The list of peers follows the roster.

**What was tried and failed.** The descent leapt over the missing block, and went on from one whose seal had too few retired keys to be a forgery. Another engineer broke that: a validator that was cut off while keys were
replaced judged seals by its old roster, and stored 71 forged blocks from one liar, which only had to withhold the block above them. Allowing a leap only while the head is fresh stopped that attack, but rests on the
validator's clock, and no answer may be wrong whatever clocks do. The old bug needs a block to have been lost already, which takes more faults than are allowed, and the new one did not. So the leap was taken out,
and every stored block is chained to the head.

**Still open.** Blocks below a lost one are not fetched. They stay on the disks that hold them.

**Tests.** `TestABlockThatNobodyHasHoldsUpNoOthers`, whose part "below it" is expected to fail, and `TestANewValidatorIsAskedForABlockThatNobodyHad`. Each fails without the fix.
`TestAValidatorThatIsCutOffTakesNoForgeryBelowAGap` is the attack on the leap. All are in simulated time.

**Cost.** A sweep over a hole that cannot be filled makes more requests before it gives up. No format changes.

**Tried by another.** By reading, a stretch is split only once, so a descent has at most 23, and each single block is kept only if the one above names it. Without the split, the test's hole reaches three blocks higher.
