# One mender decodes a volume for all who have lost a shard of it

Date: 2027-01-09. Commit: a7e35d0e. Status: current.

*On crowded machines, menders at first [saved nothing](bugs/bug-116-menders-saved-nothing.md).*

**The problem.** With 240 of 960 wiped and 288 lying, about one shard in six has no useful twin. Each such repair fetched 81 shards, and dozens of validators did that for the same volume.

| Option | Verdict |
|---|---|
| A code in two dimensions, as in Walrus | Every stored share would have to be coded again |
| More twins | Each adds a quarter to every disk |
| **Twelve menders for each volume, asked in one order** | No format changes, and a mender is trusted no more than a twin |

A mender may always decline, and the asker then goes on as before. So its quotas need be fair to nobody: four liars can use one up, and the worst that all of them can do is the old cost, and 4 MiB/s for each mender.
The keeper's requests moved onto [the common fetcher](one-fetcher.md) in the same step.

**Measurements.** `BenchmarkRepair960` runs 960 real keepers in simulated time, with links of 250 Mbit/s, and free processors and disks. It counts every shard that an honest validator receives, false ones and menders' included. Each figure is one run.

| 240 are repaired together: 218 volumes, with shards of 4 KiB | Shards for each lost one, before | Now | The slowest, before | Now |
|---|---|---|---|---|
| Nobody lies | 1.33 | 1.21 | 5.9 s | 4.4 s |
| 288 give false shards | 9.28 | 2.29 | 6.7 s | 4.6 s |
| 288 are silent | 9.52 | 1.43 | 13 s | 17 s |

Such small shards hide what fetching costs, so the last cell shows only the waits for silent menders. The next table has shards of their real size, and one repair among 239 other empty disks.

| One is repaired | Shards for each lost one, before | Now | Time, before | Now |
|---|---|---|---|---|
| 1,743 volumes; 288 give false shards | 13.1 | 20.7 | 434 s | 30 s |
| 1,743; 288 are silent | 12.8 | 14.8 | 422 s | 42 s |
| 17,430; 288 are silent | 12.9 | 14.9 | 4,200 s | 280 s |

**So a lone repair is much quicker, and costs the fleet more.** Nobody shares its menders' work, and each mender has yet to learn who lies.

Among 84 real validators on two cores, 38 lost their coded profiles together. All were `complete` 13 s after their restart, with the same files, and each had fetched its share once.

**What was wrong at first.** Each row's figure is the lone repair of 1,743 volumes.

| Fault | Then | Mended by | After |
|---|---|---|---|
| The fetcher polled sources by their speed alone, and a liar fails quickly. Each descriptor was asked of dozens | 754 s | Those who have failed come last | 35 s |
| Silent menders were awaited for eight times the usual answer | 150 s | Twice | 115 s |
| Descriptors came one at a time, so each silent stranger held up the whole repair | 115 s | They come 32 at a time | 42 s |

Waiting less for sources that have been silent gained nothing there. It stays, since the old requests did it, and readers have no mender to turn to.
Asking two and then four menders at once, after silence, took the quarter's slowest from 44 s to 28, and cost a fifth of a shard for each lost one.

**Tests that changed.** `TestSourcesThatTrickleArePassedOver` has the same limit, written without two names that are gone.
