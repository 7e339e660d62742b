# A gateway's bad day under faults

Date: 2027-01-10. Commit: f11b979. Status: current.

A model that tested gateways aimed faults at [retries after a stall](retries-after-a-stall.md) and at [saying what it cannot do](saying-what-it-cannot-do.md). It found no wrong answer, and four ways in which a caller gave up too early.

## What was tried

Four validators and a processor's two gateways ran as real processes. Single JSON requests, ISO 20022, `transfer`, `pay` and the TypeScript package sent at once.
The writer was frozen, killed and cut off, and half or all of the validators were frozen for 8 s. Every answer was compared with an audit.

| Gateways | Faults | Entries | Paid twice, lost, or refused and paid | Longest `transfer` or TypeScript call when the writer failed |
|---|---|---|---|---|
| A writer and a standby, and once a stalling disk | 6 | 54,215 | 0 | 1.9 s |
| Two that forward | 5 | 53,224 | 0 | 1.9 s |
| Two that forward, one of them and the fleet of 537f0ad | 5 | 54,340 | 0 | 1.9 s |

A frozen fleet deposed neither of two new gateways that forward. A forwarder of 537f0ad still deposes its writer then.
The black-box scenarios `calm`, `roster` and `partition` passed. In simulated time, a standby whose answers came up to 600 ms late was always ready, and took over.

Of 6,000 TLS connections at once just after a start, all were served, in 2.6 s. Later, 3,000 were too. Of 6,000, 997 were then closed, since only 4,096 may wait to show a token. A standby that gets all of its callers at once can meet that.

## What was mended

| Fault | Mend |
|---|---|
| A gateway that got SIGTERM answered `pending` without `behind`. A command then failed, although its standby was ready | The reason for ending a wait travels with the call, and sets `behind` |
| A call that was ended for a hiccup, and answered after it, was told that the gateway was stopping, without `behind` | The same |
| `receive`, and reads with the usual wait, failed on a hiccup of 1.6 s with no standby to turn to | They ask again, as the other calls do |
| `pay` waited for `Retry-After`, and then gave up without asking if that had used up `--wait` | It judges its patience before it waits |

## Does a hiccup make tests fail by luck?

A trial build stalled each gateway's seal for 2.5 s in every 5.5 s. With it, 30 tests of `test/e2e` passed, since the commands ask again. Two of the gateway's eleven quick tests failed:
`TestGuide`, whose `curl` does not ask again, and a case of `TestInstantPayments` that counts lines of the access log. They were left as they are. While all of CI and other work shared the disk, the slowest of 8,174 syncs took 48 ms.
On a disk that does stall for over 1.6 s, put `TMPDIR` in memory.

## Not tried

A storm of retries at full rate, callers that stop reading, a real frozen file system, a large fleet, and the gateway's long tests with stalls.
`test/check` ran for five minutes with stalls, and the network recovered from each fault. The tester's own time limit ended it before it had judged its record.
