# Old shares are bound into tomes, which are also the scrub's memory

Date: 2027-01-09. Commit: b5d2cc2b. Status: current.

**The problem.** A year at the peak is nine million volumes. Each had a file, and a validator was `complete` only once it had read them all back, which by calculation takes a day.

| Option | Verdict |
|---|---|
| Append each share to a large file as it is coded | It saves one copy of a 78th of the log. But repairs come newest first and replace shares, so it needs a log with an index, torn tails, compaction, and a migration of its own |
| A key-value store | Its compactions rewrite every share many times, and a bad sector in its manifest hides them all |
| Only a mark of how far the scrub has come | A start would not notice that a folder has been deleted |
| **Keep the files, and bind each 1,024 once they are old and have been read back** | A tome never changes, and is published as the other files are. Migrating is the same code, and so is tidying up after a repair |

An empty file marks a tome as checked for one place. It is deleted, durably, when the scrub finds any fault and before any volume of that tome is put, so no restart hides a fault that was known.
Binding waits for protocol 6, since until then a folder may go back to 537f0ad.

**Measurements.** `BenchmarkStartOnShares` runs one of 960 keepers on a real disk, with shares of 270 KB. The pace is that of a quarter of a thread, and its waits are added up and not slept. Each figure is one run on a shared machine.

| Volumes | Until `complete`, before: at its pace; the work alone | With tomes | Binding them all, after that |
|---|---|---|---|
| 1,743, as for 150 million profiles | 15 s; 1.5 s | 6.3 s; 0.6 s | 37 s |
| 17,430 | 154 s; 28 s | 0.13 s; 0.03 s | 470 s |

What a start still reads is the volumes beyond the last tome: 719 and 22 of them here, and at worst about 1,150, which take 10 s. Each tome adds 2 ms at that pace, so by calculation a year adds 18 s.

Sixteen real validators bound a tome of 1,024 tiny volumes under load, and an audit then read the whole log. One that was killed was `complete` after 4 s.
One that was wiped took over two minutes, on a machine and a disk that were both full of other work: it stored five shares a second. The budget charged up to 25 ms for each share's syncs, which at its floor is 200 ms of rest.
That fits the rate, so only 5 ms of a keeper's slice now count. The run was not repeated.

**What is worse.** Rot in a tome, while the validator is stopped, used to be found before it was `complete`. Now it is found as rot in a running validator is: by the scrub, which at 2 MiB/s takes 15 days over a year's shares.
The simulator's disks have no tomes. The store's tests run a real keeper on them instead.

**A wrong guess.** The first design put the place into the tome's name, and renamed it to doubt it. Readers would have raced with that, and each backup would have copied the file again.
