# The index of keys

Date: 2027-01-04. Commit: 14922b2. Status: superseded by [proved-caches](proved-caches.md).

*The index on disk has left Pebble. The one in memory stands.*

**The problem.** A client looks up every new key among all that its processor has ever logged, and nearly always finds
nothing. Keys are arbitrary, so there is no locality. The benchmark needs tens of millions of them in memory; a gateway
needs 100,000 a second in memory that does not grow.

All figures are from one 32-core machine that was busy with other work (load average 28 to 80), from single runs.

A record holds a transfer's accounts and amount themselves, in 19 bytes. A hash would be no shorter if it had to resist
collisions, and would cost a SHA-256 at submission and another at the answer.

## In memory

`go test ./internal/writer -run - -bench Index -benchtime 30000000x`:

| Option | Look up and add | Bytes a key | Longest for 30,000 keys |
|---|---|---|---|
| Go's map | 1,912 ns | 155 | 358 ms |
| Pages of records under 256 small tables (chosen) | 653 ns | 71 | 59 ms |

## On disk

`go test ./internal/keyindex -run - -bench . -benchtime 5000000x`, before lookups were made in parallel:

| Option | A lookup |
|---|---|
| Write each block's keys to Pebble at once, with Bloom filters | 7.2 µs |
| Gather half a million in a map, flush them as one batch, and read tables only (chosen) | 2.2 µs |

We expected the filters to be the cost. Two thirds of it was walking the memtable's skip list, which has no filter. There is
no write-ahead log either: the ledger is one, and a crash loses at most the last 15 s or so, which are learnt again.

That still put a third or more of a core on the client's one goroutine, and more as levels are added, so each bundle's worth
of keys is now looked up on up to 16 threads. With 8 million keys on disk and 8 cores, in a one-off experiment:

| Cache | Filters on the last level | One thread | In parallel |
|---|---|---|---|
| 384 MiB | used | 4.1 µs | 1.1 µs |
| 384 MiB | unused | 6.9 µs | 1.7 µs |
| 12 MiB, less than the filters | used | 25.7 µs | 5.5 µs |
| 12 MiB | unused | 10.2 µs | 9.1 µs |

Pebble reads a table's filter whole, so one that is not cached costs more than it saves. The index stops using the last level's
filters when all of them would fill half the cache, at roughly 100 million keys. The last column does not support that rule;
we kept it because filters grow with their tables, and at that size a miss reads megabytes.

One gateway carried 100,000 a second for 45 s with p99 425 ms (`tidewater bench --via http --processors 1 --committees 1
--committee-size 4 --accounts 1000000 --rate 100000 --duration 45s --burst 1 --audit`).

**Not shown.** Nothing above 8 million keys was measured. Once the index outgrows the machine's page cache, each new key costs a
random read, and the rate is the disk's. At about a billion keys the filters of the upper levels outgrow the cache too.

## Damage

`TestDamageNeverGivesAWrongAnswer` deletes, truncates or flips a bit in each file in turn. The index is then right up to its
cursor, or says that it is damaged and is learnt again. A full disk stops the client and keeps the index, since learning it
again would not help; no test covers that.
