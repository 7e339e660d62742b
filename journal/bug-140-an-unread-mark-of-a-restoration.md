# 140: a validator did not start if `tentative` could not be read

Date: 2027-01-09. Commit: 2e56cfb. Status: current.

**How it showed.** It was known from the fix of H5d. One bad sector under that file needed an operator. By reading, a rotten one let the blocks of an unfinished restoration pass for true.

**Cause.** Nothing else said which segments were those of the restoration.

**Fix.** The number is also in the name of an empty file, which a listing gives. That listing also shows whether there is a mark at all.

**Tests.** `TestAnUnfinishedRestorationIsKnownWithoutReadingItsMark`.

**Cost.** One more file for each restoration. An unreadable mark that an earlier program has left still stops the start.

**Memory.** The queues' bounds add up to more than the margin, and a live heap above the limit left the collector no rest. The default limit now stays above what is live: `TestTheDefaultMemoryLimitStaysAboveWhatIsLive`.
The bounds are as they were, so full queues can still take more than the margin. Nobody has seen that, and it was not tried.

**The console** took no receipt of over 4 MiB. Its limit now grows with the amendments that it knows. `TestAReceiptMayBeAsLargeAsTheKnownAmendmentsMakeIt` failed without that.
