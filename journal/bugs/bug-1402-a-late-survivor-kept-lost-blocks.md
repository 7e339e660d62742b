# 1402: a survivor restored a checkpoint above its lost blocks, and then stayed down

Date: 2027-01-10. Commit: afa3d460. Status: current.

**Found by** a model that tested the core.

**How it showed.** A validator with blocks that an order had given up came back after six of eight keys had been replaced. It voted, and then stopped with "two logs differ", at every start.

**Cause.** Too few keys that it knew had sealed under the order, so it learnt of that only from a checkpoint. It then looked only at its last block for what to put aside, and that was of the new log.

**Fix.** It looks at the end of every stretch of blocks that it holds, whenever it takes up an order and at each start (`node/folder.go`).
If the new log is no higher than its own, it cannot restore, and stops. It now goes on there too, if its anchor has an order that gives its blocks up.

| Other option | Why not |
|---|---|
| Put the blocks aside as soon as a later fleet shows a seal | Stolen operators' keys could show one. A restoration still gives the true fleet time to dispute it |

**Cost.** Such a survivor restores the checkpoint twice. Without an anchor, one whose lost log is as high as the new one still stops: to it, that fleet looks like a thief's.

**Test.** `TestASurvivorThatKnowsTooFewKeysGivesUpItsLostBlocks` has both cases, and each fails without the fix. `TestASurvivorWithoutAnAnchorGivesUpALostLogThatIsAsHighAsTheNewOne` is expected to fail.
