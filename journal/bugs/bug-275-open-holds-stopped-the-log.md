# 275: millions of open holds stopped the log at each checkpoint

Date: 2027-01-09. Commit: 2e56cfb. Status: current.

**How it showed.** A model that tested under stress found it. With 12 million open holds, a transfer waited 7 to 9 s as a checkpoint began.

**Cause.** Every validator copied each hold three times, at the same block. And the default limit of memory left holds out, so the collector never rested.

**Fix.** A checkpoint or a bookmark notes only where the open holds are in the table, in one pass (`ledger/holdlist.go`). The table then moves none of them: it is compacted into fresh memory.
Each chunk is encoded when its turn comes, with the same bytes. The default limit stays above the live heap, also while a start loads.

**Tests.** `TestACheckpointBeginsWithoutCopyingTheOpenHolds` and `TestTheDefaultMemoryLimitStaysAboveWhatIsLive` failed without the fix. `TestListedHoldsOutlastTheirEnd` guards the compaction.
The case on real processes now waits 0.3 s, in 1.2 GiB, with a collection every 5 s.

**Cost.** The pass still grows with the holds, and takes 8 bytes for each. A `memory_mib` below the live heap still makes the collector run all the time.
