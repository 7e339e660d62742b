# What the gateway adds to the wait

Date: 2027-01-05. Commit: 5e19dc7. Status: current.

The target is that at 100,000 transfers a second, going through a gateway adds at most 30 ms to the p99. **It is not shown to be
met.** The median wait is about 10 ms longer. The p99's median over runs was 29 ms longer in the last series and 44 ms in the one
before, and single runs differ by far more than that.

    tidewater bench --committees 2 --committee-size 4 --processors 1 --accounts 2500000 --rate 100000 --duration 20s --via http

One processor sends everything, in bursts of up to 180,000 a second, and `--via library` is the comparison. Runs alternated, on a
32-core machine that other work kept at a load average of 8 to 41. The figures are each run's p99 in ms. The benchmark's own sender
gathers rows for up to 5 ms, which counts against the gateway.

## With the earlier rules of agreement

| Step | Library | Gateway |
|---|---|---|
| At first | 183, 179, 190, 182, 179, 180 | 218, 292, 230, 216, 278, 218 |
| The library with its index on disk, as a gateway has it | 215, 198 | |
| Answers leave before balances are updated; recent keys are in tables that can be prefetched | | 201, 206, 204 |
| And 256 waiting entries wake the client at once | 166, 155, 154 | 300, 190, 165 |

We expected JSON to be the cost. It is a fifth of the gateway's CPU, but it is spread over many threads. The wait was in the client's
one loop: misses of the cache in two Go maps of a million keys, and in the mirror of balances, all between a seal and its answers or
just before a bundle was due. The last step helped the library by 25 ms as well.

## With waves and a timetable

The first runs gave a p99 of 440 to 600 ms either way. That was the quota on a processor's work in a batch, which had been sized for
80 batches a second and held one processor to about 110,000 transfers a second on this small network. The quota now follows the
network's shape. In the first two rows below it was raised by hand.

| Step | Library | Gateway |
|---|---|---|
| As above | 107, 104, 98, 107 | 159, 161, 160, 209 |
| The index asks other threads to read ahead only for keys that pass a filter | 100, 96, 103, 107, 110, 132 | 155, 240, 122, 120, 143, 183 |
| The same, later | 220, 109, 92, 95, 115 | 172, 115, 307, 111, 138 |
| The same, with the gateway's folder in memory | | 127, 166, 108, 112, 117 |

Waking sooner had made the index fan out to other threads for every request, and on a busy machine it waited 10 to 20 ms for them,
to learn what its filters could say at once.

What is left comes in episodes: most seconds have a p99 of 100 to 120 ms, and one or two in a run have 200. On one machine the gateway
writes its files to the disk on which validators sync their votes, and the last row suggests that this is part of it. Five noisy
runs do not prove that. The next measurement should give the gateway a machine of its own.
