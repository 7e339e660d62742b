# 1506: a folder that was cloned drew the same ID again

Date: 2027-01-10. Commit: 140bb2d9. Status: current.

**Found by** a model that tested the core on real processes. A second gateway with `--forward` began on a snapshot of the first one's volume, and became the writer. It never named the first as its standby.
So it [consented alone](bug-1361-a-replaced-writer-consented.md) to snapshots, after the first had taken over and paid.

**Cause.** The first gave up its ID to the clone, and drew another from its run's seed alone. If it had got its ID in the same run, that was the same one.

**Fix.** Each draw also takes a counter.

**Test.** `TestAWriterNamesEveryOtherFolderWhicheverIsAClone` draws which folder is cloned and which writes. It fails without the fix.

**Cost.** None.
