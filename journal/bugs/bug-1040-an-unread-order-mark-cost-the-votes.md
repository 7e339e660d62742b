# 1040: one failed read of the file `order` dropped the votes for good

Date: 2027-01-10. Commit: 5151f1b8. Status: current.

**Found by** a model that tested the operators' tools.

**How it showed.** After a blackout, one read of that file failed. The validator dropped its intact votes durably, and the log stayed stopped.

**Cause.** An unread mark was taken for zero, so the order in force passed for a new one.

**Fix.** Such a start now leaves the write-ahead log as it is and casts no vote, as when it cannot read whose folder it is. It starts again once it can read the mark. If it rejoins first, its new Floor writes the mark.
A damaged mark costs the votes, even where no order is known: they may be under one.

**Tests.** `TestAnOrdersMarkThatCannotBeReadKeepsTheVotesForALaterStart` and `TestAnOrdersMarkThatGivesNoNumberCostsTheVotes` fail without it.
