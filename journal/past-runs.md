# Past runs, and where their files are

Date: 2027-01-08. Commit: dab1320. Status: history.

`results/` had grown to 189 files, mostly of protocols that are gone, and a reader could not tell which figures held. It now has only the current ones.
Commit dab1320 has all the old files, with every command, and c7b185c has all but results 47. The plots and histograms of runs 01 to 43 are in ce3d5c5.

    git show c7b185c:results/45-waves/README.md

Unless it says otherwise, a figure below is one run of 32 × 30 on 240 two-core machines in four regions, at 200,000 transfers a second. Sets of machines differed
in speed by up to a factor of two, so only runs of one sitting compare.

## Runs 01 to 43

These are of the first core, before [waves](waves.md). [The wait](the-wait.md) follows them one by one. The healthy p99 fell from 23 s, on 32 × 4, to 844 ms at full size, and was 1,294 ms on slower machines (run 35).
The highest rate was 400,000 a second. An idle round took 250 to 300 ms to seal, so that design could not reach 500 ms.

Mistakes in the scripts spoilt runs 06, 28 and 35. Run 41 put sixteen validators on disks that were sized for four, and the first checkpoint filled them all. Every validator stopped with a clear error.

## Results 44

The second core against the first, on one 32-core machine, three runs each. At 200,000 a second the p99 fell from 171 to 97 ms on 1 × 4, and from 199 to 123 on 4 × 7.
Rounds of 25, 50 and 100 ms gave 136, 122 and 173 ms, for 0.42, 0.26 and 0.16 of a core, so 50 ms is the default. [The highest rate fell by 15%](against-cometbft.md).

## Results 45 to 47

| p99; for a fault, of the next 10 s | 45: [waves](waves.md), on quick machines | 46: [pacing](closing-the-loop.md) | 47: [faults at the peak](faults-at-peak.md) |
|---|---|---|---|
| Healthy | 0.44 to 0.51 s, where the first core had 0.67 | 1.0 s, where the code of 45 had 0.59 | 0.68 s, where c7b185c had 2.2 |
| The seal's leader freezes | 0.8 s | 1.5 s | 1.0 s |
| Nine in every committee die | 2.7 s | 4.9 s | 3.0 s |
| They freeze; thaw | 3.3 s; 7.3 s | 6.9 s; 3.2 s | 2.1 s; 1.3 s |
| 240 are wiped | 2.9 s | 7.6 s | 2.8 s |
| Liars, for the worst processor | 1.0 s with nine operators | 13 s with 288 validators | 2.5 s with 288 |
| A blackout of 5 s | A gap of 13 s, with a real loss of power | A gap of 27 s, likewise | First receipts after 32 s |
| Holds that are accepted, a second | 134,000 | 102,000 | |
| The highest rate with a p99 under 1 s | 750,000 | | |

Results 46 taught us not to take a quarter of the fleet for the whole: two regressions showed only at 960. On one machine, a processor's flood then raised the others' p99
by 11% with plain transfers, and by 48% with holds that lapse (`BenchmarkHostileNeighbour`).

## Before credit

Commit 38b4ce9 has these in `results/fleet` and `results/fleet-120`. The figures of faults are of their first 10 s.

| p99 | 988623d, on 960, without coding | b0a6fb9, on 120 |
|---|---|---|
| Healthy | 0.59 s | 0.68 to 0.75 s; 0.61 without coding, which cost 0.02 core |
| The seal's leader freezes | 0.94 s | 1.2 s |
| Nine in every committee freeze; thaw | 1.3 s; 1.5 s | 1.2 s; 1.2 s |
| They die; restart | 1.7 s; 0.9 s | 0.94 s; 0.71 s |
| They lie | 1.15 s | 0.77 s |
| A quarter are wiped | 1.9 s | 1.8 s |
| A blackout of 5 s | No receipt for 16 s | With a real loss of power, first receipts 10 s after the restart |
| 100,000 accepted holds a second | | 4.1 s |

With 40 GB, on 120 validators with a core for every two, 22c4a75 had a p99 of 4.1 s after a quarter were wiped. None of those was complete after ten minutes.

## Catching up

A quarter were wiped under load, among sources that lied or crawled. [The entry](catching-up-under-load.md) says what changed, and [the script](catching-up-under-load.py) is beside it.

| Fleet | State | Voting again: median, worst | Profiles | p99 of the first 30 s |
|---|---|---|---|---|
| 1 × 30, a machine each | 15.5 GB | 17 s, 29 s | 95 to 111 MB/s | 1.0 s |
| 4 × 30, four on a machine | 1.5 GB | 20 s, 25 s | 18 MB/s | 3.6 s |
| 1 × 7, just before a checkpoint ended | 1.2 GB of balances | 73 s, 81 s | | Lost |
| 1 × 4 on one machine, at 100,000 a second | 40 GB | 65 s | 276 MB/s, once the load had ended | About 0.2 s |

So 38.7 GB of profiles were put at 7 minutes with a machine for each validator, and 35 with four on one.

## An hour

[The soak test](an-hour.md) logged 7.1 million entries through 125 faults. Disks, open files and waits did not grow. An archive's live heap went from 8.8 to 11.1 MiB, probably for its cache of indexes.
A gateway's went from 16.2 to 21.8, of which its Bloom filters explain 2.3. The rest is not explained.

## Checks

The black-box check judged [its frozen list](../test/black-box/PROMISES.md) at these commits, all before c7b185c. Later ones had more scenarios and a stricter judge. The causes are under [Bugs](bugs/README.md).
`c7b185c:results/checks/promise-list.md` has every verdict, seed and change of a rule.

| Commit | Held | Broken | Not exercised | Runs | Calls recorded | Entries replayed |
|---|---|---|---|---|---|---|
| 0305e46 | 71 | 28 | 3 | 52 | 638,290 | 3,247,187 |
| 32992f0 | 93 | 6 | 3 | 41 | 574,295 | 3,116,923 |
| f94e435 | 91 | 9 | 2 | 55 | 804,579 | 3,560,763 |
| f9c121b | 98 | 4 | 1 | 72 | 1,066,684 | 4,315,172 |
| a7a8516, in part | 96 | 2 | 5 | 50 | 508,730 | 2,081,615 |
| 1704130 | 92 | 10 | 1 | 79 | 1,150,882 | 4,335,609 |
| f5252fb, without `refetch` | 94 | 8 | 1 | 66 | 768,291 | 3,551,110 |
| 0b86ed1, in part | 93 | 9 | 1 | 69 | 836,392 | 3,994,294 |
| c260bde, in part | 91 | 11 | 1 | 73 | 768,702 | 3,605,745 |

`c7b185c:results/checks/changed-tests.md` compares the tests of the two cores. No test of safety had become looser, and [the limits on time were restored](bugs/bug-t2-loosened-limits.md), except that the simulator's clocks are now within 0.5 s after healing, and not 2.

`test/check` can fail on real processes too. When all eight validators of a small network were rolled back together, which is beyond any promise, it found 11 of its 19 rules broken.
