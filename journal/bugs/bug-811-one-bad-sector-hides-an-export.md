# 811: one bad sector hid the rest of an export from `node import`

Date: 2027-01-10. Commit: 5151f1b8. Status: current.

**Found by** a model that tested other systems' reported failures.

**How it showed.** One sector of `log.raw` was zeroed. The import took none of the 20 whole blocks after it, so a restart order would have given them up. A sector that could not be read refused the whole export.

**Cause.** The index stopped at the first bad length, and found a height by counting records.

**Fix.** Both files are indexed by the heights in their records. Where the next height does not follow, the index searches for the next record that decodes. A record is decoded without regard to its length, and a sector that cannot be read counts as zeros.
From protocol 4 on, a block's votes are taken from the block after it, so damage to the file of seals costs at most the last block.

**Tests.** `TestEveryWholeBlockOfADamagedExportCanBeRead` draws zeroed and garbled sectors and flipped bits in both files, under each protocol. It failed without the fix, and passed for 2,000 seeds with it. `TestASectorThatCannotBeReadHidesOnlyItsOwnBlocks` has the error of reading.
`TestTheDisksOfTwelveRemovedValidatorsRefillTheOtherFour` required that a block without its seal is refused by name. It still does, but its export now ends with that block, since the next would give the seal.

**Cost.** The index takes 24 bytes for each record, where it took 8.
