# Reading less at a start

Date: 2027-01-08. Commit: 09d70f7. Status: current.

**Problem.** After a blackout at 200,000 transfers a second, four validators on two cores [loaded for 25 to 35 s](past-runs.md#results-45-to-47).
First receipts within 10 s need about 5. Each read 1.2 GB of balances and up to 1.3 GB of log.

**The roofline.** These virtual machines give free memory back to their host. Four programs that only touch 1,200 MiB each took 6.9 s on two cores, and one alone
took up to 5.3 s, against 0.08 s in memory that had just been used. So **no start that holds 8 bytes an account can take 5 s there**. Each further gigabyte
that a validator reads costs the four of them 10 s of a disk of 400 MB/s.

## What was built

| Change | Saves a start | Steady cost | Verdict |
|---|---|---|---|
| Packed chunks: groups of 64 balances, as bits above their least | 1,010 of 1,211 MB with the benchmark's balances; 755 with log-normal ones, which take 3.0 bytes each | None: writing chunks took 0.06 s in 9, and 0.11 before | Kept |
| A waypoint in the newest segment | Decoding up to 256 MiB before loading begins; now 32 | A small file every 6 s | Kept |
| Files of sorted changes, 3.7 bytes each | 1,300 MB of log becomes 350, and 3 s of CPU | 9 to 12% of a validator's CPU | **Taken out**: [the patch](smaller-starts.patch) |

The first two are written only under protocol 4, so that a folder of protocol 3 can go back to c7b185c.

Four stores with 150 million accounts were filled with 477 s of that load, which ends just before the second scan. They were loaded together on two cores of a
shared EPYC, from a cold page cache and with cold memory. The time is that of the last. It varies with the host, whose first touches took 3 to 7 s of each.

| Code | Read, MB | Seconds | CPU seconds of one, in warm memory |
|---|---|---|---|
| Before | 2,502 | 26.6, 32.3, 21.9 | |
| **Packed chunks and waypoints** | 1,493 | 27.0, 19.5 | 5.0 |
| With changes sorted by chunk | 542 | 12.1, 14.6 | 2.1 |
| With changes sorted by regions of 8 chunks, as in the patch | 550 | 17.9, 15.1, 12.1 | 1.8 |

So what is kept gains little where the disk is as quick as this one. It should gain more on one of 400 MB/s, which needed 25 s for the four and now needs 15.

## Why sorting lost

The guess was 15 ns a transfer, out of about 1,050. Under nested paging every write to another page is dear, and the payload has left the cache by the time that its block is sealed.

| Sorting | ns a transfer, alone | Adding them at a start |
|---|---|---|
| Only reading the entries again | 27 | |
| Into 4,620 chunks | 110 to 124; 74 to 140 with their ends loaded first | 0.2 s |
| Into 120 regions, and from there into chunks | 54 to 86 | The same |
| Into 1,200, 600 or 300 regions | 65 to 70; 76; 51 to 77 | 0.5, 0.4, 1.3 s |

On four real validators the best of these took 8.6% of the CPU. On 960, sorting by chunk took 11.6%, and the healthy p99 rose from 0.72 s to over 1.
That taxes every second for a rare event, as [the first entry on starts](quick-starts.md) had guessed.

**Left to try.** Execution could hand over its changes, which spares the second reading. Packed chunks make checkpoints every two epochs cheaper on disk, but a scan takes 154 s.
Direct reads would save at most 1.5 of the 5 s.
