# 1043: an import did not see a rotten block, and said that none was lacking

Date: 2027-01-10. Commit: 5151f1b8. Status: current.

**Found by** a model that tested the operators' tools.

**How it showed.** A block had a bad byte on every validator. `node import` took nothing from a sound export, and printed `lacks no block`.

**Cause.** It listed the holes by the indexes, before anything had read the block.

**Fix.** It first reads back the blocks among its heights.

**Test.** `TestAnImportMendsABlockThatHasRotted` fails without it.

**Cost.** An import reads the validator's whole log once, unless `--first` and `--last` narrow it.
