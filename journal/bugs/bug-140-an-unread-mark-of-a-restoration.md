# 140: a validator did not start if `tentative` could not be read

Date: 2027-01-09. Commit: 2e56cfb. Status: current.

**How it showed.** It was known from the fix of H5d. One bad sector under that file needed an operator. By reading, a rotten one let the blocks of an unfinished restoration pass for true.

**Cause.** Nothing else said which segments were those of the restoration.

**Fix.** The number is also in the name of an empty file, which a listing gives. That listing also shows whether there is a mark at all.

**Tests.** `TestAnUnfinishedRestorationIsKnownWithoutReadingItsMark`.

**Cost.** One more file for each restoration. An unreadable mark that an earlier program has left still stops the start.

**Memory.** The queues' bounds add up to more than the margin, and a live heap above the limit left the collector no rest. The default limit now stays above what is live: `TestTheDefaultMemoryLimitStaysAboveWhatIsLive`.
The inbox's bound was one for each sender, so 960 could have 255 MiB waiting. Beyond 32 MiB in all, each now has one message at a time: `TestAWholeFleetThatFloodsTakesLittleMemory` fails without that.

That was not enough. At full size the mesh's own bounds come to 607 MiB, of which 383 are for four answers of the largest size. They were not lowered: a frame that exceeds them loses its connection,
so with room for fewer, a liar's answer could keep displacing an honest one. Nobody has seen them full. `TestFullQueuesFitInAValidatorsMargin` is expected to fail.

**The console** took no receipt of over 4 MiB. Its limit now grows with the amendments that it knows. `TestAReceiptMayBeAsLargeAsTheKnownAmendmentsMakeIt` failed without that.
