# Exports that outlast a kill

Date: 2027-01-08. Commit: d082bf7. Status: current.

**The problem.** An audit wrote 1 MiB at a time, and a full pipe took a part. After a kill, the next run's first row joined half a row: 23 of 24 kills gave a false line, ten of them with six valid columns.
A backup copied over the state left a later `sent`, and a pipe missed 60 of 600 rows. By the code, a kill could also leave `0:5,100` for a balance of 100000.

**Pipes.** Whole rows in pieces of `PIPE_BUF` mend the history, but not the rest: a row with a full memo had 4,217 bytes, and a block 429,433. Resuming inside a record would need the count of a write that
never returned, and would be wrong for a new reader. So the pipe is grown to 1 MiB, and a long record waits until all of it fits. Waiting for an empty pipe would be simpler, but would hang on a reader that starts late.
For a longer record a file in the state says that one is under way, and a run that finds it refuses.

**Backups.** Writing `sent` at every save mends a whole backup, but not an older one, nor `progress` restored alone. So each save also draws a stamp, and `sent` counts only beside its own.

**Files.** Balances are renamed into place. Files that grow cannot be, since others follow them. They are written in whole records, but Linux ends a write at a page when it kills:
2 of 40 kills left an unfinished last record, which the next run cut off.

**Folders.** A state may not stand where another audit keeps a file, and one with a folder in such a place is refused at the start.

**Result,** on real processes: no false or missing record in 24 kills with a full pipe, over history, entries, blocks and balances, nor after 40 kills with files. No row was missed after 29 restores.
