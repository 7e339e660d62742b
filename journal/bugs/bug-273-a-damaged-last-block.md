# 273: a damaged last block kept a stall from ending

Date: 2027-01-09. Commit: 2e56cfb. Status: current.

**How it showed.** A model that tested losses of power and failing disks found it. Only one validator had synced the last block at a loss of power, and a bit of its batch was flipped. With another machine down, that validator never voted, even with `--trust-journal`.

**Cause.** The scan raised the height, and dropped the votes, for a block that it could not give. The validator then waited to reach that height.

**Fix.** A block that lacks a batch settles nothing. The validator resumes one height lower with its votes, as it does if the block's own frame is damaged.

**Tests.** `TestALastBlockWithADamagedBatchSettlesNoVote`.

**Cost.** None.

**Second fix.** That did not reach a block that a waypoint or a later segment had already counted. With `--trust-journal`, a validator now resumes one height below its recorded one, once a quorum is there.
It goes no lower: a second lost block would show that a quorum had the first. `TestAnOperatorsWordMakesUpForOneLostBlock` failed without this.
`TestALastBlockThatRotsAfterAnotherStartCanBeSealedAgain` was an expected failure that asked the store to lower the height. That would be unsafe without the votes, so it now checks that the store keeps the new vote and block.
