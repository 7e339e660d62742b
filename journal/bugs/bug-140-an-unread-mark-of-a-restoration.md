# 140: a validator did not start if `tentative` could not be read

Date: 2027-01-09. Commit: 2e56cfb. Status: current.

**How it showed.** It was known from the fix of H5d. One bad sector under that file needed an operator. By reading, a rotten one let the blocks of an unfinished restoration pass for true.

**Cause.** Nothing else said which segments were those of the restoration.

**Fix.** The number is also in the name of an empty file, which a listing gives. That listing also shows whether there is a mark at all.

**Tests.** `TestAnUnfinishedRestorationIsKnownWithoutReadingItsMark`.

**Cost.** One more file for each restoration. An unreadable mark that an earlier program has left still stops the start.

**Memory.** The queues' bounds add up to more than the margin, and a live heap above the limit left the collector no rest. The default limit now stays above what is live: `TestTheDefaultMemoryLimitStaysAboveWhatIsLive`.
The inbox's bound was one for each sender, so 960 could have 255 MiB waiting. Beyond 32 MiB in all, each now has one message at a time: `TestAWholeFleetThatFloodsTakesLittleMemory` fails without that.

That was not enough. At full size the mesh's own bounds came to 607 MiB, and one of them was no bound: beyond 96 MiB, each peer that did not read could still be kept 1.9 MiB, and frames that were being written were not counted.
Since 2027-01-10, each direction has one bound, and they come to 320 MiB. With the inboxes, the early messages, the tables and the least garbage, that is 535 of the 560.

- All large frames that arrive share 224 MiB. Answers have what the others leave, which is always one frame of the largest size, or five whole blocks.
- All prompt frames that have yet to leave share 96 MiB. One that many queues hold counts once, or a broadcast of a large batch would fill it. Past the bound, the peers that have kept a frame waiting for longest lose theirs.

The cost is that liars who fill the other budget, and have been asked for something, can displace an honest answer by sending 96 MiB as fast as its sender. It took 383.
Outgoing answers are bounded by the places for readers, and not here. The collector's limit is soft, so no run has shown a process's size with everything full.
`TestAnswersAndOtherFramesShareOneBound` and `TestPeersThatStopReadingShareOneBound` fail without the fix. `TestFullQueuesFitInAValidatorsMargin` has moved to package `node`, and adds up more.

**The console** took no receipt of over 4 MiB. Its limit now grows with the amendments that it knows. `TestAReceiptMayBeAsLargeAsTheKnownAmendmentsMakeIt` failed without that.
