# Against CometBFT at four validators

Date: 2027-01-09. Commit: 93f881b. Status: current.

**Problem.** At four validators and 600,000 a second, CometBFT's harness had a p99 of 191 ms and ours 1,132. But it had one client for all sixty processors, with no index of keys.

**Method.** `--apart` has each of its processors check every commit, and keep the same index as ours. Both systems then ran in turn on an idle AMD EPYC, three times, for 6 s of steady load with files in memory.
Validators and clients together had the stated cores. The CPU includes starting and stopping. No run was audited, and every transfer was answered.

    taskset -c 0-3 tidewater bench --committees 1 --committee-size 4 --accounts 1000000 --processors 60 --round 50ms --rate 600000 --burst 1 --duration 6s
    taskset -c 0-3 go run -C test/cometbft . bench --validators 4 --links 0 --processors 60 --apart --rate 600000 --duration 6s

| Processors; cores | System | p50, ms | p99, ms | CPU, s |
|---|---|---|---|---|
| 60; 4 | CometBFT, with one client as before | 70, 52, 68 | 206, 104, 138 | 23, 22, 23 |
| | CometBFT | 1,962, 94, 91 | 2,972, 218, 180 | 33, 24, 24 |
| | Tidewater | 364, 411, 357 | 979, 1,662, 1,248 | 29, 29, 29 |
| | Tidewater, with rounds of 100 ms | 199, 162, 202 | 2,175, 1,666, 1,695 | 24, 24, 27 |
| 60; 8 | CometBFT | 48, 49, 51 | 96, 96, 100 | 31, 31, 33 |
| | Tidewater | 91, 92, 85 | 177, 164, 238 | 42, 42, 40 |
| 1; 4 | CometBFT | 45, 46, 50 | 88, 108, 146 | 22, 22, 23 |
| | Tidewater, with `--batch-work 8388608` | 71, 70, 74 | 108, 107, 126 | 16, 16, 17 |

**CometBFT still wins with sixty processors.** With one, the p99s are level, its median is 25 ms lower, and Tidewater takes a quarter less CPU.

**What is ours.** Sixty clients cost Tidewater 13 s more CPU than one, and CometBFT 2 s more. In a profile of those clients, 53% was pairings: each checks a seal and an endorsement twenty times a second, at 0.8 ms.
CometBFT's check three Ed25519 signatures. That is the price of a receipt that is as small for 960 validators as for four, and a real processor pays 2% of one of its own cores for it.
It was not changed. Sharing the check among a process's clients would only flatter the benchmark, and skipping blocks without news would not help, since nearly every processor has entries in each.
Why the p99 is so far above the median with rounds of 100 ms was not traced.

**Again on 2027-01-10,** before and after [cheaper tables and fewer wake-ups](a-validators-fixed-cost.md). The commands were the same, but at 300,000 a second, on three cores of a busy machine. Every transfer was answered.

| System | Committed, thousands a second | p50, ms | p99, ms | CPU, s |
|---|---|---|---|---|
| CometBFT | 297, 300, 292 | 108, 224, 224 | 202, 433, 440 | 17, 15, 15 |
| Tidewater at ecb49e2 | 228, 185, 227 | 1,256, 1,742, 905 | 4,218, 5,206, 3,715 | 24, 26, 21 |
| Tidewater at c541d35 | 249, 206, 177 | 796, 1,158, 1,892 | 2,146, 5,234, 6,492 | 23, 25, 26 |

CometBFT wins, and those changes do not show. Of Tidewater's 24 s in a profile, the clients' BLS checks were 10, the rest of the clients and the load 6, the validators' BLS 3, and the rest of the validators 5.
So without the clients' pairings the two would use about the same CPU, and nothing in a validator can close the gap. Clients would have to check fewer seals, which means fewer heights and a longer wait.

**One processor with portable receipts** drove 250,000 a second with a p99 of 93, 92 and 93 ms. It shared its four cores with all four validators, and all of them took 11 s of CPU.
On another machine the client, with the load's generator and recorder, took 2.3 µs for a transfer. Its one loop had 0.9 of that, and receipts 0.3.
