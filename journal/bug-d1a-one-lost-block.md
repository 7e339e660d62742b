# D1a: one block that nobody had kept all older ones from being fetched

Date: 2027-01-05. Commit: f94e435. Status: current.

**How it showed.** By reading, and then in a test. Every peer lacked block 37 of 59. After an hour of simulated time, a wiped validator still lacked blocks 1 to 40.
So each disk that was replaced took away a copy of blocks that could have been saved. It never said `complete`.

**Cause.** There were three. A hole is filled from the top, since each block is known by the one above it, and a missing block ended that descent. Blocks are asked for eight at a time from the
lowest, so those just above the missing one never came either. And the list of peers was made once, so one that joined while the hole lasted was never asked.

**Fix.** Eight blocks that fail are asked for one by one. If one still fails, the descent tries the next below it, and then lower ones at random, so each sweep ends soon and every block is tried in the end.
The list of peers follows the roster.

Nothing names the block that such a leap comes to, so its seal must do. The *suspects* are that seal's keys that have since been retired, and the f liars of the present fleet.

| Suspects | What the seal proves | What is kept |
|---|---|---|
| No more than that fleet's f | The block is final | It, and its ancestors |
| Fewer than a quorum | An honest validator voted for it, on top of the true log. It may have been abandoned ([W13](bug-w13-verifiers-and-former-keys.md)) | Its ancestors |
| A quorum | Nothing ([W8](bug-w8-retired-keys-and-validators.md)) | Nothing |

The last row is a limit on purpose: a validator that took such a block could serve a thief's receipts. A liar that withholds a block gains only a leap, and the next sweep asks again.

**Tests.** `TestBlocksThatNobodyHasHoldUpNoOthers`, `TestBelowALostBlockASealCountsOnlyAsFarAsItsKeysDo` and `TestANewValidatorIsAskedForABlockThatNobodyHad`, all in simulated time. Each fails without the fix.

**Cost.** A sweep over a hole that cannot be filled makes more requests before it gives up. No format changes.

**Tried by another.** The leap let retired keys store false blocks. It counted suspects by the validator's own roster, however old. A validator that was cut off while it fetched old blocks, and while keys were replaced,
took 71 forged blocks from one liar, which only had to withhold the block above them. Below a block that was really lost, nothing would ever have exposed them. Now a leap ends only while the head is within 4 s of the
validator's clock (`TestAValidatorThatIsCutOffLeapsOntoNoForgery`, which failed first). A thief can still forge a fresh head for it too, but the true log exposes that one. This rests on the clock, and no leap ends beside a stalled log.

So a block below a lost one is not chained to the head. It is kept on the strength of a seal that was checked while enough of its keys were in force. The link is checked when the gap closes.
By reading, `complete` and what an archive claims both go by the disk's holes, so a leap cannot make either pass a missing block.
On four real validators, with two blocks damaged on every disk, a wiped one was killed between its leaps. It ended with every other block true, and never said `complete`
(`TestAWipedValidatorGetsAllButTheBlocksThatNobodyHas`). No liar took part in that.
