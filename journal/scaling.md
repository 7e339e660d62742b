# What more committees cost a validator

Date: 2027-01-04. Commit: 8a5610f. Status: history.

Every validator receives, checks and executes the whole log, so committees divide only the work of ordering. The design put
a validator's unavoidable computing at 0.1 core for 200,000 transfers a second, or 500 ns a transfer. This is what it really
uses, with sockets, journal and kernel, at commit `dbc54ed`:

    scripts/measure.py --committees C --committee-size 4 --processors 60 \
        --accounts 15000000 --rate 200000 --round 200ms --duration 10

**Scaled down:** committees of 4, a tenth of the accounts, and one 32-core AMD EPYC virtual machine, with one real disk, for
validators and load alike. It ran nothing else. Two runs at 200 ms and one at 400; all audited, with no answer missing or wrong.

| Committees | Cores | Times the unavoidable | Messages in, a second | p99, ms | At 400 ms: times | Messages | p99, ms |
|---|---|---|---|---|---|---|---|
| 1 | 0.189, 0.217 | 2.0 | 313, 312 | 309, 311 | 1.7 | 293 | 516 |
| 2 | 0.186, 0.207 | 2.0 | 184, 183 | 314, 327 | 1.7 | 160 | 552 |
| 4 | 0.198, 0.204 | 2.0 | 127, 126 | 322, 321 | 1.6 | 98 | 551 |
| 8 | 0.221, 0.218 | 2.2 | 113, 113 | 354, 361 | 1.6 | 74 | 575 |
| 16 | 0.262, 0.265 | 2.6 | 140, 139 | 465, 533 | 1.9 | 78 | 685 |
| 32, overloaded | 0.203, 0.204 | | 136, 194 | 12,067, 7,717 | 2.0 | 110 | 2,419 |

- Up to eight committees the cost is what it was. At sixteen it fell from 3.2 times to 2.6, though on another machine.
- **32 committees do not fit at these rounds.** At 200 ms they committed 104,000 and 136,000 a second, while the cores waited long for
  their host. At 400 ms they committed 193,000.
- At `b3518e7`, which lengthens rounds under overload, one run of 32 committees at 200 ms on another such machine committed
  188,000 a second: p99 2,953 ms, 0.182 core, and 83 messages a second. The other rows were not measured again.

## All six, at rounds of 800 ms

The same command with `--round 800ms`, at `47f5571`, once on each of two other such machines. The first's cores waited up to
13 s a run for their host, and the second's under 1 s. All were audited, with no answer missing or wrong.

| Committees | Cores | Times the unavoidable | Messages in, a second | MB/s in | p50, ms | p99, ms |
|---|---|---|---|---|---|---|
| 1 | 0.162, 0.143 | 1.5 | 281, 282 | 5.05, 5.04 | 641, 636 | 1,534, 1,539 |
| 2 | 0.146, 0.130 | 1.4 | 147, 148 | 5.13, 5.15 | 583, 558 | 1,002, 961 |
| 4 | 0.135, 0.129 | 1.3 | 83, 82 | 5.12, 5.11 | 578, 573 | 976, 972 |
| 8 | 0.135, 0.120 | 1.3 | 54, 54 | 5.11, 5.12 | 618, 603 | 1,033, 1,014 |
| 16 | 0.129, 0.116 | 1.2 | 47, 48 | 5.08, 5.10 | 752, 701 | 1,256, 1,138 |
| 32 | 0.144, 0.142 | 1.4 | 55, 58 | 4.75, 4.98 | 1,090, 1,004 | 2,292, 1,535 |

- All six fit: each run committed 200,000 a second with no fence, except that the first of 32 committees committed 198,000.
- A validator costs no more with 32 committees than with one. But that is at four times the usual round, so a quarter as many
  certificates a second: it does not show that the cost is flat at 200 ms, where it rose.
- The wait grows from 16 committees on, where validators outnumber the cores. One committee's long p99 came both times, and we
  have not looked for its cause.

## Earlier, with disks in memory

At commit `dc6a97f`:

    TMPDIR=/dev/shm scripts/measure.py --committees C --committee-size 4 --processors 60 \
        --accounts 15000000 --rate 200000 --round 200ms --duration 10

**Scaled down:** committees of 4, a tenth of the accounts, disks in memory, and one 32-core AMD EPYC machine for validators and
load alike. Two runs each where two figures are given; all were audited, with no answer missing or wrong.

| Committees | Cores | Times the unavoidable | Messages in, a second | MB/s in | p50, ms | p99, ms |
|---|---|---|---|---|---|---|
| 1 | 0.226, 0.194 | 2.1 | 312 | 5.22 | 190, 179 | 313, 304 |
| 2 | 0.196, 0.195 | 2.0 | 184 | 5.22 | 196, 195 | 322, 316 |
| 4 | 0.199, 0.201 | 2.0 | 126 | 5.22 | 198, 199 | 316, 314 |
| 8 | 0.228, 0.246 | 2.4 | 113 | 5.22 | 217, 228 | 347, 356 |
| 16 | 0.329, 0.302 | 3.2 | 140 | 5.23 | 310, 303 | 572, 446 |
| 32 | no result within 50 s | | | | | |
| 1, rounds of 400 ms | 0.196 | 2.0 | 293 | 5.13 | 321 | 544 |
| 32, rounds of 400 ms, overloaded | 0.226 | 2.3 | 108 | 5.00 | 1,545 | 2,701 |

- A transfer costs a validator about 1 µs, twice the unavoidable, up to four committees, and 1.6 µs at sixteen. With four
  committees of 30 it is also twice: 0.195 to 0.199 core ([the baseline](baseline.md)).
- Bytes do not grow with committees: each validator receives the log once.
- Messages first fall, as the clients' bundles are shared among more validators, and then rise, since each committee adds
  a batch and a certificate to each round. At 32 committees and 50,000 transfers a second they were about 210 a second.
- **32 committees at 200 ms do not fit on this machine.** 128 validators have a quarter of a core each, less the clients' share,
  and sixteen committees already need more. At 400 ms it committed 186,000 a second. So that row measures the machine, and
  the rise at sixteen includes contention for its cores, which we did not separate from the protocol's own cost.
- The likely cause of the growth is certificates, which every validator checks for every committee. Cheaper ones let 32
  committees fit at 50,000 a second, where BLS did not: see [unit costs](unit-costs.md).
