# What one key can cost a validator

Date: 2027-01-04. Commit: 185f48c. Status: current.

*More rations have come since, and there are now 16 places for answers: see [S7](bugs/bug-s7-key-updates-and-questions.md) and [S11](bugs/bug-s11-costs-without-a-ration.md).*

**Problem.** The ledger's quotas bound what a processor can put in the log. Its requests were bounded only by connection, and a key
may hold 16 connections and make new ones. With one key asking four single-threaded validators for all that is dear, the benchmark
below **failed after more than three minutes**, in two runs of two, where it now takes half a minute. The one log that was read
showed leaders deposed and slots fenced.

    go test -tags long ./test/e2e -run '^$' -bench Greedy -benchtime 1x

| | Others' p99 when calm, ms | Flooded | Ratio |
|---|---|---|---|
| With quotas, a quiet EPYC | 153, 153, 155 | 169, 170, 168 | 1.10, 1.11, 1.09 |
| With quotas, a busy Xeon | 168, 172 | 196, 197 | 1.16, 1.15 |

Each validator had a core to itself there. Where four share two cores, the same flood will cost more; that is not measured.

## Every request

| Request | Could cost | Bound for each key (`node/quota.go`) |
|---|---|---|
| Any frame | Decrypting and hashing, outside the inbox's fair queue; 6 MB of memory on each connection | 4 MiB of work a second, taken *before* the frame is read, and at least 2 KiB for each |
| `Submit` | A signature check for every 240 bytes | The same quota, by `Bundle.Work`. Each bundle that is logged earns four times its work back |
| `Follow`, recent blocks | The same 16 blocks again every 5 ms, on 16 connections, with no ration at all | Two copies of each update are free. More share 8 MiB/s |
| `Follow`, old blocks; `GetBlocks`, `GetUpdates`, `GetReceipt`, `GetChunk`, `GetPage`, `GetManifest` | All of the disk and half of the threads; 16 turns for each of another key's | Bytes *read*: 128 MiB/s beside an idle log, and about 30 at 200,000 transfers a second. A long answer pauses every 512 KiB |
| The same, never read | All 12 places for answers | Two places |
| The same, from ever new connections | A line of waiting requests without end | 1,024 requests; more are refused as busy |
| `GetChunk` of a processor | Loading a manifest, to see whose chunk it is | The store keeps the two manifests |
| `GetHoldings`, `Follow` | An answer with every amendment, queued without being read | 64 KiB of work each, and 256 KiB of queue for a connection |
| Connections | | As before: 16 for a key, and handshakes rationed by host |

No request writes to the disk. Each quota may save up 16 MiB. The quota for the past holds for validators too.

## Options

- **Count time, not bytes.** The inbox does, to be fair. But on a crowded machine most of the elapsed time is someone else's, so a
  quota in time would throttle honest clients just when the machine is busy.
- **One fixed rate.** A processor may send 90% of a million transfers a second, and a rate that allows that would let junk take a
  whole core. So the quota is earned by being logged, and junk earns nothing.
- **One quota for everything.** A gateway that rebuilds its history would then delay its own payments.
- **Sleep after handling a message.** That was the first design. A client could reconnect, and have one large frame read each time.
- **Quotas in the roster.** Serving the past is a local matter, which no other validator checks. So it is the setting `history_mib`.

**The price.** Beside a log of 200,000 transfers a second, a wiped gateway or an audit reads from one validator at under five times the
log's own pace. Keys add up: ten greedy ones cost ten times as much, up to the older bound of a third of one thread for all reading.
