# Measuring the wait without flattering it

Date: 2027-01-04. Commit: 990bebe. Status: current.

**The problem.** The number that matters is a p99 under faults. A load generator that waits for answers, or that
starts its clock when it sends, goes quiet exactly when the network stalls, and so hides the stall. A five-minute
run at 200,000 transfers a second also has 60 million answers, on several machines, and each must be checked.

All figures are from one 32-core machine that was busy with other work (load average 30 to 90).

## The clock

A wait runs from the time at which a row was due. Rows that a client refuses as overload stay queued, and their
waits run on. `TestBackPressureCountsAsWaiting` refuses everything for 3 s of a 10 s run with answers that take
100 ms: p99 is 3.0 s. A clock started at submission would have said 100 ms.

Due rows are sent every 2 ms, not each on its own timer. That adds about 1 ms to the mean wait, against us.
`max_lateness_ms` shows when a load host is slower than that.

A missing answer is an infinite wait. JSON has no infinity. We considered `null` (Go decodes it as 0, and
JavaScript finds it below any limit), a string (breaks typed readers) and `1e999` (Go refuses it). We print the
largest double, which fails every comparison with a limit.

## Checking 60 million answers

| Option | Cost for each answer | Why not, or why |
|---|---|---|
| Write receipts, move them, join them with an audit's history | About 65 bytes of CSV with random keys: 4 GB a run | Kept as `--receipts`, for small runs |
| Keep every answer in memory until the audit | 50 bytes or more | Too much for a load host that also holds a key index |
| A sum of 64-bit hashes for each processor, and one bit for each position | 1 bit | Chosen |

The audit makes the same sum from the log. A wrong position, outcome or amount changes it
(`TestWrongAnswersAreFound`, `TestPartsMergeIntoTheWhole`). The hash is not cryptographic: it looks for bugs, and
receipts have been verified already. The price is that a mismatch names a processor, not a transfer. Only traces
repeat keys, so only they pay for a table from key to first answer.

## Histograms

The worst processor's p99 in a chosen range of time needs a histogram for each processor and second: 18,000 in a
five-minute run. A dense HDR histogram of two digits, from 1 µs to an hour, has about 26 KB of counters, which
would make 470 MB (calculated, not tried). So the same log-linear buckets are kept in a map, and waits are rounded
up. Eight seconds at 200,000/s with 60 processors saved as 165 KB. That is about 6 MB for five minutes, which is
more than we would like to keep for every run.

## What the generator costs

`go test ./internal/bench/... -run '^$' -bench . -cpu 1`:

| For each row | ns |
|---|---|
| Generating it | 110 |
| Parsing it from a trace, with a UUID for a key | 375 |
| Generating, scheduling, checking and recording it, with no client | 530 |

So the benchmark's own work at 200,000/s is a tenth of a core. With 60 real clients,
`time taskset -c 20,21,22 tidewater bench --dir D --rate 200000 --duration 8s`, against 4 × 4 validators with 15
million accounts, used 14.0 s of CPU in 9.4 s, and got every answer. Its p99 was 1,058 ms, on cores that other
programs shared; that run does not tell how much of it was the load host's.

Answers are only stamped and queued on a client's goroutine, and recorded elsewhere. A round's 40,000 answers come
at once, and recording them in the callbacks would have added that work to the waits being measured.

## What went wrong

- The sampler asked each validator for its status, and waited 3 s for a paused one. A stall of 3 s thus showed as
  no loss of voters at all. We saw it in the first plot; it now waits for less than one interval.
- The sampler reads traffic from the machine's interfaces, so that it includes TLS and TCP. On a shared machine it
  reported 13 MB/s for validators whose log grew by under 1 MB/s. It means something only on a host that runs
  nothing else.
