# One gateway at 100,000 transfers a second

Date: 2027-01-04. Commit: 94c0de2. Status: current.

*The figures of memory and disk are from when a gateway used Pebble, and had no [horizon](forgetting-keys.md). The segments, the reading of JSON, failover and the manners stand.*

The largest processor must fit through one gateway, in memory that does not grow with its history. Beside the client
library's index of keys, a gateway has to parse every transfer and to keep events and statements.

Every figure here is from a 32-core AMD EPYC that other builds and tests were using at the time (load average 30 to
130), so read times as upper bounds and comparisons as rough.

## The result

At c168fa7. There is one processor, so every transfer goes through one gateway and posts to two of its accounts, which
is the worst case for statements. Keys are 128 random bits.

    tidewater dev --dir D --committees 2 --committee-size 4 --processors 1 --accounts 2500000
    tidewater bench --dir D --via http --rate 100000 --burst 1 --duration 81s    # four times, one gateway process

| Keys at the end | Committed/s | p50 | p99 | Unanswered | Gateway's RSS every 10 s, MiB | Its cores |
|---|---|---|---|---|---|---|
| 8.1 M | 99,879 | 247 ms | 412 ms | 0 | 558 979 989 982 1002 1025 923 1030 | 1.6 |
| 16.2 M | 99,864 | 284 ms | 436 ms | 0 | 922 1003 1016 1095 1039 1102 1098 1084 | 2.3 |
| 24.3 M | 99,804 | 383 ms | **2,922 ms** | 0 | 1089 1182 1185 1237 1287 1357 1304 1291 | 2.3 |
| 32.4 M | 99,839 | 324 ms | 507 ms | 0 | 1256 1363 1415 1417 1400 1383 1412 1342 | 2.7 |

- **Memory** rose for three runs and then held at 1.4 GiB. Go's heap moved between 360 and 840 MiB throughout. After the
  third run about 400 MB was outside Go, which is the size of the two Pebble caches: the rise was those filling. Five
  minutes of load cannot show more than that. In particular, the index's Bloom filters outgrow their cache at about 200
  million keys, half an hour at this rate, and **the rate beyond that point has not been measured**.
- **CPU and disk writes do grow**, from 400 to 800 bytes written for each transfer, as the index of random keys gets
  deeper.
- The third run's tail was not traced. The machine was overloaded during all four, and these runs were not audited.
- Events trailed the answers by at most one block in every sample.
- At 24 million events, a page of a statement took 6 to 12 ms, for hot and for quiet accounts, and one `curl` read old
  events at 515,000 a second.
- The disk holds about 120 bytes a transfer, a little over half of it history, or 1 TB a day at this rate. Nothing is pruned.

Two earlier runs were worse. The first had a p99 of 2.8 s. The second, under a load average of 500, committed only
86,000/s; its profile put 80% of the client's one loop in lookups of keys, and 43% of those in Pebble's memtables. The
index now keeps recent keys in a map.

## Statements

The segments have since left Pebble: see [A gateway's folder, proved against the log](proved-caches.md).

A statement needs an account's events in order, and events arrive in order of position. Each option stored 10 million
transfers among 2.5 million accounts, with `GOMAXPROCS=4` and the same Pebble settings:

| Account index | Events/s | Notes |
|---|---|---|
| One Pebble key for each (account, position) | under 118,000 | Stopped unfinished after 85 s, without even storing the events. A throw-away test. |
| **Sorted segments of a million postings** | 1,145,000 | `go test ./internal/service/gateway/history -run - -bench Append -benchtime 500x` |

The first scatters 200,000 keys a second over the whole tree. Segments are sorted in memory and only ever appended. The
price is one seek for each segment that a statement spans: at the peak rate that is 17,000 for a day of a quiet
account, so a page stops after 4,096 segments and may be empty with `more` set. Merging old segments would mend that.

Chaining each posting to the account's previous one was not built: it pages only backwards.

We expected ascending keys to be written almost once. Pebble wrote 193 bytes an event, its log included, to keep 46.

Running balances come from the events themselves, not from validators, so a statement rests on seals alone. The tests
compare its last line with the validators' balance.

## Reading JSON

For 1,000 transfers (`go test ./internal/service/gateway/forms -run - -bench ReadTransfers`; the other two were throw-away):

| Reader | Time | Allocations |
|---|---|---|
| The framework's way: decode, check against the schema, decode again | 3.8 to 4.6 ms | 20,040 |
| `encoding/json` into a struct | 1.6 to 2.0 ms | 6,019 |
| **`jsontext` tokens straight into entries** | 1.0 ms | 4,036 |

Any of them would carry the rate in under half a core, so speed did not decide it. `encoding/json` takes the last of two
`amount` fields, ignores case, and cannot tell a missing key from key 0. The framework still makes the OpenAPI document
from the same types that the Go caller sends.

## Failover

A standby follows the log and indexes keys, so taking over costs one round trip through the log for the generation and
one for the transfer. From SIGKILL of the writer under load to the first commit through the standby, on 4 × 7, 15 times:
median 0.38 s, worst 0.54 s, against a goal of 3 s. The load was about 1,300 transfers a second, not the peak.

    go test ./internal/service/gateway -run - -bench Takeover -benchtime 15x

An empty disk is another matter. With those 32 million keys in the log, a wiped gateway had read 26.7 million when we
stopped it after 65 s: 410,000 a second, in 1.5 GiB. That is only four times the peak rate, so a day at the peak would
take six hours or more to learn. A large processor needs its standby, or a copy of the data folder, however old.

## Manners

- **Amounts must be strings; keys may be numbers.** A sender's library may round a large number before we see it.
  Refusing numeric amounts shows that on the first day.
- **A conflict carries no position or outcome.** They would be the other entry's, and `"outcome":"posted"` beside a
  payment that was not made invites the worst mistake.
- **A payee of an unknown processor is the log's to reject.** The gateway used to refuse the whole request with 400, while the
  library logged `unknown_account`. So one trace had two results, and a retry through a gateway did not get its key's first answer.
- **Events are posted entries only.** A rejection debits nobody, and the payee cannot prove that it has seen them all.
- **Unknown fields and parameters are refused.** A misspelt `min_position` would otherwise give a stale read.
- **History shares the client's stream** instead of following the log again, which halves what validators send. It is
  written after the answers, up to 128 blocks behind. So a history that is rebuilt alone, after damage, holds transfers
  up until it has caught up.

## Memory

The guide said eight bytes an account, and a gateway with 20 million took 47. A profile showed 16 of them live, eight in the mirror and
eight in the history's running balances, beside about 0.1 GB that does not grow with accounts. The rest was the collector, which lets a heap
double. Garbage is now held to 128 MiB, or a fifth of a larger heap.

    tidewater dev --committees 1 --committee-size 4 --processors 2 --accounts 40000000
    tidewater bench --dir .tidewater --via http --rate 40000 --duration 60s

| One run each, on a crowded machine | Peak resident | The gateway's CPU |
|---|---|---|
| Before | 0.94 GB | 15.8 s |
| After | 0.67 GB | 17.4 s |

Neither run was long enough to save a copy of the running balances, which takes eight more bytes an account for a moment. The two sets of
balances stay apart: the history may be at any height while it is rebuilt, and the mirror is always at the head.
