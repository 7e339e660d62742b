# The loop, floods and memory

Date: 2027-01-04. Commit: b800b32. Status: current.

## The problem

The protocol runs on one goroutine (`internal/runtime/node`). Whoever can keep that goroutine busy, or keep it from running, stops
the validator without telling a single lie.

## A fair inbox

One channel would serve senders in order of arrival, so a flooder's thousand queued messages would all go before a vote.
The inbox instead serves the sender on whom the least time has lately been spent, counting all connections with one key as
one sender, and stops reading from a sender that has 128 messages or 256 KiB waiting.

## Checking signatures beside the loop, but not on every thread

Readers check bundles' signatures before the loop sees them. At first every reader did, which undoes the fair inbox: the
readers of thirty flooding connections compete with the loop for threads, and the inbox never sees that time until it is
spent. Now a reader checks only if that leaves one thread free. Otherwise it passes the message on unchecked, and the core
checks it in the sender's own turn.

`go test -tags long ./test/e2e -run TestFloods -v` runs 1 × 4 with one validator hostile, so that every transfer needs the
flooded one, which has two threads. Thirty-three connections send forged bundles and requests, and a stranger sends
handshakes, while honest processors submit 2,000 transfers/s. One run each, on a shared machine at a load average of about 35:

| Readers check | p50 | p99 | Peak memory |
|---|---|---|---|
| Always | 1,648 ms | 2,677 ms | 118 MiB |
| While a thread is spare | 542 ms | 871 ms | 140 MiB |

The first version of that test repeated one message, and showed almost no difference (p99 520 and 480 ms), most likely
because a repeated signature's answer is remembered. The forgeries are now all different. The flood still costs time: an
unflooded 4 × 7 at the same rate had a p99 of 291 ms.

## Garbage

150 million balances are 1.2 GB of live heap, and Go's default would let the heap double. Keeping them outside the heap
would need an allocator in the pure `ledger` package. Instead the node sets the collector's percentage from the part of
the live heap that is not balances, with a soft limit 560 MiB above them. Balances hold no pointers, so a cycle does not
scan them.

With `tidewater dev --committees 1 --committee-size 4 --processors 60 --accounts 150000000 --epoch 10s
--checkpoint-epochs 3` and `tidewater bench --rate 200000 --duration 40s --cost`, the largest validator peaked at 1,474 MiB,
checkpoint included; one that was sampled ran 47 cycles in all, and had 1,026 MiB in huge pages. The gain from huge pages has not
been measured apart. A validator among 960 also holds more connections and certificates than these four did.
That peak was measured before a large ledger got [up to 192 MiB of room from the start](bursts.md#what-was-changed). In three runs of 60 s each,
taking turns on a 32-core Xeon, that raised the peak from 1,382–1,387 MiB (7414c74) to 1,404–1,407 (5b80667).
