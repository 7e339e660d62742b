# The baseline

Date: 2027-01-04. Commit: 8a5610f. Status: history.

The baseline is commit `cde3a85`. It is the first at which the tests of resubmission, dead leaders, a dead committee, a
blackout and altered receipts all pass, and it completed both founding benchmarks below. Its parent, `fb99a24`, has the same
tests but fails `TestAReceiptWithAnyFieldChangedIsRefused`.

Each table is from one 32-core AMD EPYC virtual machine with 125 GB and one disk. It ran nothing else, but its host had other
tenants, and such machines differ: compare only within a table. Validators and load share the cores, over loopback. Every run
was audited, with no answer wrong, and none missing unless it says so. The runs are short. Each command begins with:

    tidewater bench --committee-size 30 --processors 60 --gateways 0 --cost --audit

The latest figure for 4 × 30, 506 ms, is in [bursts.md](bursts.md).

## 4 × 30 at 200,000 a second, for 30 s

    … --accounts 15000000 --rate 200000 --duration 30s --round 200ms --drain 20s

The commits took turns. The run in brackets was a warm-up, and is in no median.

| Commit | p99 of each run, ms | Median | p50, ms | Committed, thousands a second | Cores a validator |
|---|---|---|---|---|---|
| baseline | 9% to 38% unanswered in all six | ∞ | 3,271 to 12,657 | (75), 90, 112, 104, 110, 90 | 0.195 to 0.215 |
| `589d8d0` | (7,524), 7,410, 6,967, 1,039, 787, 632 | 1,039 | 351 to 541 | (165), 175, 180, 199, 199, 200 | 0.166 to 0.185 |

**The target of 500 ms is missed.** The baseline did not carry the load at all here, so the gain is in the rate: a median of
199,000 a second against 104,000. The machine's cores waited 2 to 94 s a run for their host.

The first three runs of `589d8d0` were like the others for 23 to 26 s, by when they had written some 18 GB. Then nothing was
answered for two seconds, and waits grew to 8 s. The cause is not known. We suspect the virtual disk: on another fresh machine,
`dd conv=fsync` of new 1 GiB files took 3.3 s each for twelve of them, and then 5.4 s.

It happened again at 2622ec0, on another machine, after about as many bytes (the run in `c7b185c:results/43-one-machine-wipe-and-stall.txt`). Straight afterwards, with no validator running,
`dd bs=4M oflag=direct conv=fsync` wrote 32 such files there. Most took 0.9 to 1.6 s, but the 16th to 20th took 2.0, 3.4, 3.2, 3.5 and 1.8 s. That is 0.3 GB/s at worst, and these
networks write 0.5 to 0.6. So the disk alone slows at that point, by enough to explain the stall. That is one trial.

## From `b7ceba8` to `b3518e7`

    … --accounts 15000000 --rate 200000 --duration 15s --round 200ms --drain 20s
    taskset -c 0-15 … --accounts 15000000 --rate 200000 --duration 15s --round 200ms --drain 60s
    tidewater bench --processors 60 --gateways 0 --cost --audit --rate 200000 --duration 10s --drain 20s

| Run | Commit | p99 of each run, ms | p50, ms | Committed, thousands a second | Cores a validator |
|---|---|---|---|---|---|
| 4 × 30 | `b7ceba8` | 21,660, 1,659, 801 | 12,558, 659, 464 | 103, 197, 197 | 0.196 to 0.206 |
| | `b3518e7` | 620, 543, 556 | 338, 319, 317 | 199, 199, 199 | 0.164 to 0.171 |
| 4 × 30 on 16 cores | `b7ceba8` | 28,983, 16,613, 26,657 | 17,105, 6,779, 9,060 | 82, 105, 84 | 0.118 to 0.119 |
| | `b3518e7` | 6,509, 2,304, 7,561 | 1,339, 794, 1,369 | 162, 196, 158 | 0.115 to 0.118 |
| The default 4 × 7 | `b7ceba8` | 350, 332, 336 | 222, 212, 209 | 200, 200, 200 | 0.197 to 0.216 |
| | `b3518e7` | 197, 194, 193 | 134, 130, 130 | 200, 200, 200 | 0.265 to 0.281 |

4 × 30 comes to a median of 556 ms, **still short of 500**. The first run of `b7ceba8` was the machine's first, and its cores
waited 115 s for the host during that commit's first three. The default network waits less because its rounds are now 100 ms,
which costs a third more CPU.

## With shards

    … --accounts 15000000 --rate 200000 --duration 20s --round 200ms --drain 20s

| Commit | p99 of each run, ms | Median | p50, ms | Cores a validator |
|---|---|---|---|---|
| `8cbc699` | (752), 562, 554, 537, 537 | 546 | 310 to 324 | 0.163 to 0.167 |
| `730b933` | (600), 603, 632, 561, 561 | 582 | 319 to 326 | 0.167 to 0.171 |

[Shards](shards.md) cost 7% here, and so take this figure further from its target. They are kept for what they do on a slow link.

## Would a shorter round reach 500 ms?

Rounds now lengthen by themselves under load, so we guessed that a shorter one would cost nothing in a burst and gain between
bursts. At `47f5571`, with the rounds taking turns:

    … --accounts 15000000 --rate 200000 --duration 15s --round R --drain 20s

The first machine chose the best round, and fresh runs on two others tested that choice. Warm-ups are in brackets.

| Machine | Round, ms | p99 of each run, ms | Median | p50, ms | Cores a validator |
|---|---|---|---|---|---|
| First: its cores waited up to 2 s a run for the host | 125 | 661, 757, 702 | 702 | 426 to 456 | 0.199 |
| | 150 | (716), 615, 638, 602 | 615 | 354 to 389 | 0.193 to 0.197 |
| | 175 | 618, 555, 537 | 555 | 302 to 317 | 0.180 to 0.182 |
| | 200 | (1,946), 583, 600, 583 | 583 | 322 to 327 | 0.167 to 0.169 |
| Second: 7 to 28 s | 175 | (1,030), 757, 937, 893, 782, 830, 777 | 806 | 426 to 488 | 0.179 to 0.182 |
| | 200 | (1,304), 1,075, 819, 735, 807, 665, 1,015 | 813 | 356 to 438 | 0.169 to 0.174 |
| Third: under 1 s | 175 | (785), 556, 557, 560, 546 | 557 | 293 to 303 | 0.174 to 0.177 |
| | 200 | (579), 585, 548, 592, 560 | 572 | 311 to 320 | 0.161 to 0.165 |

Every run committed 197,000 to 200,000 a second. **No run reached 500 ms, and the default stays at 200 ms.** Rounds of 125 and
150 ms are worse. The third machine was added because the second was so contended. On both, the median p99 at 175 ms lies within the
range of the runs at 200. Its p50 is better on a quiet host and worse on a contended one, and it costs 5% to 7% more CPU.

On the third machine, most single seconds had a p99 of about 375 ms at 175 ms rounds, and 420 at 200. The run's p99 is set by a
few seconds, presumably those of the bursts, and the worst was 606 to 664 ms at either round.

## Earlier: 4 × 30, with a disk that took 1.6 GB/s

    … --accounts 1000000  --rate 50000  --duration 15s --round 200ms
    … --accounts 15000000 --rate 200000 --duration 15s --round 200ms --drain 20s

| Rate | Commit | p99 of each run, ms | Median | p50 of each run | Cores a validator |
|---|---|---|---|---|---|
| 50,000 | baseline | 1,416, 504, 525 | 525 | 763, 328, 360 | 0.180 to 0.195 |
| 50,000 | `3cc73c9` | 408, 406, 417 | 408 | 292, 287, 295 | 0.150 to 0.155 |
| 200,000 | baseline | 22,970, 1,404, 1,396 | 1,404 | 8,765, 769, 827 | 0.205 to 0.208 |
| 200,000 | `3cc73c9` | 956, 850, 882 | 882 | 601, 466, 512 | 0.195 to 0.199 |
| 200,000, disks in memory | baseline | 1,010 | | 600 | 0.225 |
| 200,000, disks in memory | `3cc73c9` | 586 | | 325 | 0.191 |

"Disks in memory" is `TMPDIR=/dev/shm`, where fsync is free; it shows only what sharing one disk costs. The baseline's first
runs were the first on a fresh machine, whose cores then waited 67 s for the host; at 200,000 it committed only 93,000 a second.

The median p99 fell by 22% at 50,000 a second and by 37% at 200,000. **The target of 500 ms at 200,000 is missed**, even with
the disks in memory: 120 validators need 24 of the 32 cores on average, all at the same moment of each round. Other rounds did
not help, in one run each: 150 ms gave a p99 of 1,578 ms, and 300 ms gave 874. On another such machine, `85fe402` gave 423 ms
at 50,000, and 749 ms at 200,000 (668 in memory). Compare only figures from one machine.

## All 960 validators on one machine

    … --committees 32 --accounts 1000000 --round 3s --epoch 18s --rate 200 --duration 24s --drain 40s

| Commit | Round | Rate | Epoch changes | p50 | p99 | Cores a validator | Largest |
|---|---|---|---|---|---|---|---|
| baseline | 3 s | 200 | 1 | 3.9 s | 5.5 s | 0.023 | 70 MiB |
| `3cc73c9` | 3 s | 200 | 2 | 4.8 s | 6.9 s | 0.027 | 70 MiB |
| `dc6a97f`, on a contended host | 3 s | 200 | 2 | 6.6 s | 10.2 s | 0.025 | 70 MiB |
| `1517e84`, `--epoch 32s --duration 40s` | 4 s | 2,000 | 1 | 5.9 s | 8.6 s | 0.028 | 83 MiB |

These are single runs, of about 100 s with the start. They show that the whole fleet works, not how fast: each validator has a
thirtieth of a core. The later commits are no better than the baseline here, and may be worse.

The first try, at 2 s rounds and 2,000 a second, overloaded the machine. `85fe402` answered everything rightly, with a p99 of
26 s, but had not stopped by the limit of 130 s; `fb99a24` had not finished its audit. The guess had been that such a rate costs
nothing. But 60 processors cut it into many short bundles, whose signatures all 960 check: in profiles of 42 validators at 4 s
rounds, that took 32% of the time, and BLS 35%.

## From `c7b185c` to `f4d771b`

Commit f4d771b alternated with c7b185c, three times, on one virtual machine with 32 AMD EPYC cores and nothing else to do. Validators, gateways and the load shared it.
Every answer agreed with an audit. The load of c7b185c left out `--portable`, and its history was not coded.

    tidewater bench --processors 60 --accounts 15000000 --rate 200000 --duration 15s --drain 15s --audit --cost --portable FLAGS...

| p99, ms | Flags | f4d771b | c7b185c |
|---|---|---|---|
| 28 validators | | 130, 142, 138 | 120, 124, 120 |
| The same, through gateways | `--via http` | 280, 275, 333 | 245, 195, 166 |
| 120 validators, which fill the machine | `--committee-size 30 --duration 20s` | **1,701, 1,188, 1,399** | 1,157, 592, 536 |
| 16 validators, and accepted holds | `--committee-size 4 --holds --terms` | 497, 442, 633 | 661, 435, 534 |
| 4 validators at a million a second | `--committees 1 --committee-size 4 --rate 1000000 --epoch 15s --duration 30s` | 371, 302, 356 | 2,019, 535, 648 |

A validator used 4 to 20% more CPU than c7b185c's. Where no core is spare, as with 120, that about doubles the wait.
