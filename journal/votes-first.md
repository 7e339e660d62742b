# Votes first, and what the runtime can still save

Date: 2027-01-04. Commit: 185f48c. Status: current.

**Problem.** On the fleet, four validators with one thread each share two cores, and the wait is mostly queueing for them. The hope was
to find much to cut in the runtime: copies, allocation, system calls and wake-ups. **There was little.** What follows saved about 2% of
a validator's CPU, and moved the wait on one machine by nothing that can be measured. It also removes three ways in which a vote waited,
which should matter more on crowded machines; that is a guess until the fleet has run.

## Where the time goes

`perf record -g` of 16 single-threaded validators at 600,000/s, on a Xeon, after these changes. Shares of their CPU, rounded:

| | |
|---|---|
| BLS | 25% or more |
| Ed25519 | 19% |
| Execution, of which waiting for balances is 6% | 15% |
| Decoding and hashing bundles | 8% |
| The write-ahead log | 8% |
| Sockets and TLS, both ways | 8% |
| Go's monitor thread and scheduler | 5% |
| Updates for followers | 3% |

Allocation is 4%, within those. The loop's own work for each step, with `Status` and the sending of votes, is under 2%.

## Kept

- **The sender writes small frames itself.** Each write used to start a goroutine, and on one thread those ran after the loop had
  blocked, behind the batches of the same step. To make that safe, TLS now writes only to a buffer, so no peer can make the loop wait.
- **Votes overtake queued batches** on one connection. They still wait for what the kernel has taken, and for a frame that has begun.
- **The loop looks at the network between heavy steps.** Go does so only when nothing can run, or every 10 ms, and `runtime.Gosched`
  does not change that. In `TestAYieldLetsWaitingMessagesIn`, it left 199 of 200 messages unread.
- **Old log leaves the page cache after the votes have gone**, and not between the fsync and the votes.
- **Sockets are read and written by raw system calls**, which do not wake the monitor thread.
- **Tables of key sums.** The keys of a seal take 160 additions in place of 290 to 320. A check of 670 keys of 960 took 1.23, 1.24 and
  1.31 ms, against 1.38, 1.50 and 1.67 (`go test ./keys -run '^$' -bench Checks -cpu 1`, alternately, on a busy Xeon). An
  [earlier entry](cheaper-signatures.md) dropped this for groups of four. Groups of eight would take an estimated 40 s of seals to repay their tables.

All together, in four alternating runs on a quiet EPYC. A fleet of 30 is too small to gain from the tables.

    GOMAXPROCS=16 TIDEWATER_THREADS=1 taskset -c 0-15 tidewater bench --committees 1 --committee-size 30 --processors 60 \
        --accounts 15000000 --round 100ms --gateways 0 --rate 200000 --duration 20s --cost

| | Cores for a validator | p50, ms | p99, ms |
|---|---|---|---|
| Before | 0.225, 0.215, 0.217, 0.215 | 145, 140, 142, 141 | 213, 204, 207, 204 |
| After | 0.214, 0.215, 0.212, 0.211 | 140, 142, 139, 139 | 206, 208, 205, 207 |

## Not built

| Idea | Why not |
|---|---|
| Pass a batch on as the bytes that came | It saves one copy of 1.4 MB a second |
| Cache expanded Ed25519 keys | It was done already. A signature costs 18 µs in a batch of 8, 15 in one of 60, and 12 in one of 240 |
| Remember the hash to the curve between signing and checking | 1% of a validator, for leaving the library's signing routine |
| More timer slack for the monitor thread alone | Up to 4%, but it is what frees the one thread during an fsync |

What is left is in the protocol: fewer pairings, and fewer and larger bundles.
