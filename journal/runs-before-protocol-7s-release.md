# Runs of the builds between 537f0ad and this release

Date: 2027-01-10. Commit: afa3d460. Status: history.

These were the results until [later runs](../results/README.md) replaced them. That commit has their files, with every second. The hardware and the load were as those describe.

## Faults

**Each figure is one run,** and is the p99 of a row's worst 10 s. The victims include the seal's leader. The linked files have every second.

These three runs took turns on one set of machines, with rests of 25 s. Hosts took 4 to 6% of the median machine's time, and 16 to 17% of the ninth decile's. The first run's audit was cut short, so only its clients checked its answers.

| | Target | ee19c93a | 5151f1b8 | ee19c93a again |
|---|---|---|---|---|
| Healthy, for 40 s | 0.52 s | 0.72 s | 0.65 s | 0.75 s |
| Nine in every committee freeze | 1 s | 8.7 s | 4.2 s | 5.4 s |
| They thaw | 1 s | 8.3 s | 3.1 s | 3.4 s |
| They die | 1 s | 9.3 s | 28.8 s | 4.8 s |
| They restart | 1 s | 11.7 s | 27.0 s | 4.2 s |

The other faults, and quiet hosts, have been run at this size only with earlier programs:

| | Target | Slow hosts | 537f0ad on those | The worst 24 replaced | Quiet hosts | 537f0ad on those |
|---|---|---|---|---|---|---|
| The program | | 8de303f, audited | | 8de303f, audited | Trials, not audited | |
| Time that hosts took: the median machine; the ninth decile | | 5%; 21% | 6%; 22% | 5%; 14% | 2%; 7% | |
| Healthy | 0.55 s | 1.02 s, of five minutes | 0.93 s, of 45 s | 1.07 s, of 70 s | 0.66 and 0.70 s, of 30 s | 0.69 s |
| Leaders of the seal that were replaced meanwhile | 0 | 13 | 8 | 0 | 0 | 0 |
| The seal's leader freezes | 0.8 s | 1.10 s | | 0.80 s | | |
| Nine in every committee freeze | 1 s | 7.9 s | 10.9 s | 2.1 s | 0.89 s | 1.10 s |
| They thaw | 1 s | 5.1 s | 11.9 s | 2.2 s | 0.90 s | 1.21 s |
| They die | 1 s | 3.7 s | 15.7 s | 5.2 s | 1.4, 1.8 and 2.5 s | 3.9 s |
| They restart | 1 s | 5.6 s | 17.3 s | 2.9 s | 0.98, 1.00 and 1.25 s | 4.8 s |
| They lie | 1.2 s | | | 1.15 s | 2.3 s | |
| A region is cut off | 1 s | | | 1.5 s | 1.3 s | |
| It returns | 1 s | | | 3.2 s | 0.86 s | |
| The worst of those rows, from 10 s after its fault | 0.7 s | 6.9 s | 15.7 s | 3.2 s | 1.23 s | 4.8 s |
| 95% of the thawed vote after | 10 s | Over 40 s | | 23 s | 10 s | |
| 95% of the restarted vote after | 25 s | Over 40 s | | Over 35 s | About 40 s | |
| A validator's cores, over the run | 0.17 | 0.24 | | 0.25 | 0.25 | 0.25 |

- On slow hosts, about thirty validators could not keep up while no fault was injected. With nine more down, many committees had no vote to spare, or no quorum.
- The trials were of [nearly the same program](where-the-time-goes.md), with a trace compiled in. The deaths of 2.5 s, the lies and the cut also had a change that was not kept. That entry has the other trials, and says where the time goes.
- With the worst replaced, the 10 s after the frozen leader's rest had a p99 of 2.2 s. Another cut came while 162 restarted validators did not vote yet. That left no quorum, and waits reached 20 s.

## A blackout

8de303f was killed for 5 s, on a log of 53 million transfers with no checkpoint yet. The first receipts came 32 s after the restart, and waits reached 52 s. The backlog had not gone after 50 s.

## A state of 40 GB

Every account had a coded profile of 256 bytes. After 280 s of load, 240 validators were wiped, while 288 served false and slow answers.

    scripts/faults.sh ... --only found    # and then the same with --only run
      --shape '... --profile-bytes 256 --keep 1m --checkpoint-epochs 2' --lies false-answers,crawl --healthy 270 --repair 330 healthy repair

| | Target | e79af60b | 8de303f, with the worst 24 replaced |
|---|---|---|---|
| Offered a second | 200,000 | 186,000 | 200,000 |
| p99 of the worst 10 s before the wipe | 0.55 s | 0.99 s | |
| After it | 1.2 s | 6.8 s | 8.0 s |
| The rate in the worst 10 s | 190,000 | 142,000 | 135,000 |
| 95% of the wiped vote after | 120 s | 216 s. Half voted after 82 s | Over 420 s. Half voted after 130 s |
| They are complete after | 300 s | None while the load lasted. Half after 391 s, and all after 564 s | Over 420 s |
| Audits that begin in the repair | Pass | All eight passed | All ten gave up |

Each is one run, on different machines. In the newer, the load ended 330 s after the wipe, and one of its eight machines did not connect in time. Hosts took 6% of the median machine's time, and 15% of the ninth decile's.
One audit began 130 s after the wipe. It read only about 35,000 entries a second until the repair ended, and took 334 s. The other seven began as the load ended, and agreed with every answer.
Where all of a machine's shares had been repaired by then, they were as before, byte for byte. That was 158 machines; 81 still lacked some, and were not compared again.

## On one machine

Commit 928b443 took turns with 537f0ad. Later runs with the data in memory showed that it was no slower with holds, at 392 to 517 ms against 456 to 591, and that its highest rate was no lower.

| Case | | p99 of 928b443, ms | Of 537f0ad | Cores a validator, 928b443 | 537f0ad |
|---|---|---|---|---|---|
| `small` | 28 validators | 121, 121, 139 | 140, 178, 128 | 0.30 to 0.32 | 0.32 to 0.36 |
| `gateways` | The same, through gateways | 231, 233, 259 | 318, 282, 249 | 0.32 | 0.35 to 0.36 |
| `large` | 120 validators, which fill the machine | **806, 2,204, 3,199** | 1,438, 2,439, 2,689 | 0.15 | 0.16 to 0.17 |
| `holds` | 16 validators, and accepted holds | **551, 1,596, 1,824** | 576, 506, 557 | 0.61 to 0.67 | 0.69 to 0.74 |
| `million` | 4 validators at a million a second, for 10 s | 515, 454, 463 | 486, 403, 487 | 0.67 to 0.76 | 0.77 to 0.87 |
| `faults` | 28 validators, in the 8 s around a freeze of the seal's leader | 438, 438, 471 | 492, 471, 492 | 0.29 to 0.30 | 0.32 to 0.35 |
| | In the 9 s around the death of two in each committee | 438, 124, 130 | 137, 125, 178 | | |

| Case | | 928b443 | 537f0ad |
|---|---|---|---|
| `highest` | Millions committed a second by 4 validators, of 4 million offered for 10 s | **3.02, 2.69, 2.67** | 2.77, 2.92, 2.98 |
| | The p99 meanwhile, s | **3.5, 5.0, 5.1** | 4.6, 3.7, 3.7 |
| `cost` | [A validator's CPU for one more transfer](../docs/internals/benchmarks.md#what-a-payment-costs), ns | 353, 309, 339 | 393, 366, 450 |
| | For one more hold with its acceptance, ns | 1,211, 949, 901 | 1,246, 1,177, 1,401 |

By the medians, a validator uses 6 to 15% less CPU than the previous release's. But **the highest rate is 8% lower, and 120 validators miss the target of 500 ms in every run.**

Holds were run five more times each, on a third machine that was not warmed up. The p99 was 1,478, 2,065, 1,826, 447 and 527 ms, against 942, 1,356, 1,524, 994 and 488 ms for 537f0ad.
In three runs of each program, the rate fell by about half or more in the last three seconds. We suspect the virtual disk, which [slows down after many gigabytes](baseline.md), but did not measure it. So it is not shown that this release is as quick with holds.

## An hour under faults

    go test ./test/e2e/soak -v -timeout 0 -length 1h -seed 2483129992188191151

[The soak](../docs/internals/benchmarks.md#for-an-hour) ran once, at commit 20c686d4 with [the change to the filters of keys](filters-by-demand.md), on two cores of a busy machine. It had 146 faults and 7.2 million entries, and every result, event and balance agreed with the audit.

**It passed its limits on growth.** The live heap of the gateway that has no horizon went from 25.9 MiB in the second quarter to 27.2 in the last, where 29.5 would fail.
The median sample's p99 was 297 ms in the second quarter and 325 ms in the last, and the worst sample's was 9.2 s.

A later run of 22 minutes, at commit 5057ecda, [failed by 0.1 MiB](bugs/bug-127-the-cache-of-shards.md) on the live heap of a validator that keeps every block.
