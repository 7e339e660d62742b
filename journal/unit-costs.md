# What a transfer and a certificate cost

Date: 2027-01-04. Commit: 80a7152. Status: current.

*The choice of BLS stands. Since [waves](waves.md), a validator no longer checks every committee's certificate, which weakens the case for Ed25519.*

Measured on one core of a 32-core AMD EPYC machine that was busy with other work (load average 30 to 40), so a quiet machine
should do better. These are the parts alone, without sockets or disks.

## A transfer, by the length of its bundle

    go test ./internal/protocol/chain -run '^$' -bench Transfer -cpu 1 -benchtime 20x

Transfers go between random accounts out of 150 million, in blocks of 32 slots, without huge pages. Execution includes
checking the block against its header and building its Merkle trees, as a validator that replays a block must.

| In a bundle | Decode | Signatures | Execute | In all | Bytes in the log | Cores at 200,000/s |
|---|---|---|---|---|---|---|
| 1 | 1,294 ns | 23,610 ns | 7,197 ns | 32.1 µs | 264 | 6.4 |
| 16 | 87 ns | 1,093 ns | 493 ns | 1.67 µs | 40 | 0.33 |
| 160 | 62 ns | 122 ns | 198 ns | 382 ns | 27 | 0.076 |
| 2,000 | 55 ns | 17 ns | 165 ns | 237 ns | 26 | 0.047 |

Bundles of one transfer cost 84 times the CPU and ten times the bytes of bundles of 160, on every validator. One core
could carry 31,000 of them a second. Bundling is what makes the target possible, and lengths beyond a few hundred gain little.

## Committee certificates: BLS or Ed25519

    go test ./keys -run '^$' -bench Certificates -cpu 1 -count 3 -benchtime 0.5s

A round has 32 certificates of 20 votes. These are medians of three runs.

| | BLS | Ed25519 |
|---|---|---|
| A member signs a vote | 174 µs | 13 µs |
| A leader checks 20 votes and makes the certificate | 1.94 ms | 0.35 ms |
| Every validator checks a round's certificates, together | 22 ms | 12 ms |
| Signatures and signer sets in a round | 1,664 bytes | 41,088 bytes |

Ed25519 takes about half the CPU: at five rounds a second, 0.06 core against 0.11. The guess beforehand was 10 ms for BLS, and
this is twice that. Checking certificates therefore costs a validator more than 200,000 transfers a second do.

BLS is 25 times smaller. Certificates travel with each proposed header, so Ed25519 would have the seal's leader send
41 KB to each of 32 aggregators, and each of those send it to 29 members, on the path to every receipt. It would also add
18 GB a day to the log, busy or not, and 1.2 KB to each receipt. The seal needs BLS in any case: 640 Ed25519 votes would put 41 KB
in every receipt.

### Both, built and run

The variant is commit `9ae6035`, brought up to date in `061e3f7`. Both are in this history, merged without their changes.
Committees vote with their identity keys, a certificate lists the signatures, and the seal stays BLS. It is compared with
`1517e84` (4 × 30) and `dc6a97f` (the rest), in alternating runs on one 32-core machine. All were audited and right.

    scripts/measure.py --committees C --committee-size N --processors 60 --accounts 1000000 \
        --rate 50000 --round 200ms --duration 10

| | BLS | Ed25519 |
|---|---|---|
| 4 × 30: p99, ms | 425, 430, 414 | 407, 384, 383 |
| 4 × 30: cores a validator | 0.159, 0.161, 0.155 | 0.138, 0.132, 0.133 |
| 4 × 30: MB/s in | 1.40 | 1.43 |
| 32 × 4: p99, ms | 6,078, 10,011, 7,881 | 1,304, 435, 553 |
| 32 × 4: committed a second | 34,000, 30,000, 37,000 | 49,000, 50,000, 49,000 |
| 32 × 30, one run as in [the baseline](baseline.md): p99 | 10.2 s | 9.5 s |
| 32 × 30: cores a validator; MB/s in | 0.025; 0.03 | 0.023; 0.05 |

On one machine Ed25519 wins: by 16% of the CPU and 40 ms at 4 × 30, and at 32 × 4 by the difference between coping and
overload. But 32 × 4 flatters it, since a certificate there has 3 signatures instead of 20, while BLS costs the same for either.
The host was short of CPU during the second and third BLS runs at 32 × 4, the third Ed25519 run and both at 32 × 30, so the
last two rows settle nothing. Three earlier BLS runs at 32 × 4 gave no figures, probably because their clients had not connected
by a fixed start; Ed25519 then gave 1,250, 420 and 431 ms.

Certificates stay BLS for now, and not because they measured faster. Loopback makes Ed25519's bytes free, and the comparison that
would decide, 32 × 30 across regions, has not been run. It is the first thing to try if validators are short of CPU.
