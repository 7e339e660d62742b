# Instant payments at the largest processor's rate

Date: 2027-01-09. Commit: 537f0ad. Status: current.

**Problem.** A payee got one message for each round trip, which held it to 2,700 payments a second on any number of cores. The aim was 84,000 between two processors on one 32-core machine, with a p99 under 1 s,
and 70 + 70 µs of their gateways' CPU for each. `bench --via iso20022` and `scripts/instant.sh` now measure that. Each payment has a UETR and a `TxId`, and every answer and delivery is checked.

## Where it stands

*[A later entry](instant-floors.md) has newer figures, and decides against two entries.*

These are three runs each of `scripts/instant.sh`, on a 32-core AMD EPYC that also ran four validators and the load. No answer was wrong. Runs lasted 5 to 20 s.
"Before" already has pages. Its first row alternated with the present code, and its others come from an earlier series on a like machine.

| Offered a second | Before | Now | Both gateways' CPU, before | Now |
|---|---|---|---|---|
| 30,000 | p99 410, 415, 513 ms | p99 323, 323, 339 ms | 531 to 571 µs | 178 to 196 µs |
| 60,000 | | p99 504, 524, 5,460 ms | | 214 to 318 µs |
| 84,000, for 20 s | 3,600 to 4,000 settled a second | 72,000, 79,000, 84,000 settled; p99 of 3.2 s at best | | 254 to 301 µs |
| 84,000, for 12 s, with `GOMAXPROCS=14` for every program | | All settled; p99 800, 935, 1,007 ms | | 221 to 230 µs |
| 110,000 | | 64,000 to 77,000 settled | | 290 to 337 µs |
| 8,000, one in a message | p99 806 to 2,470 ms | p99 695 to 725 ms | 1,981 to 2,751 µs | 1,085 to 1,193 µs |

**So the targets are missed:** the rate narrowly, with tuned threads, and the CPU by a third, or nearly threefold with one payment in a message. The machine is out of CPU at 84,000, and no function has over 3% of it by itself.
Half of the payments stay within one processor, which costs the same. The network was founded with larger batches and quotas, as the script shows.

## What each change gained

These are from four cores of a busy machine, once each but for the last, so small differences mean nothing. CPU is that of both gateways, for a payment in a message of 100.

| Change | Before | After |
|---|---|---|
| Pages, and shares for several fetchers | 2,700 a second, by an earlier measurement | Bound by CPU, at 406 µs |
| A cheaper check of the tree: paths joined only for a fault, slabs, details encoded once, templates for simple patterns | 406 µs; 95 + 47 in `BenchmarkPayer` and `BenchmarkPayee` | 224 µs; 49 + 36 |
| A watch for ends, a view without a lock, sieves of three lengths and for files, delivered holds kept | 335 µs under overload | 199 µs under overload |
| No keys of earlier releases on a network that began with protocol 6 | Three look-ups on the writer's goroutine for a payment's condition, or seven if it is routed | None |
| Reused room for parsed trees | 17 KB of garbage in `BenchmarkPayer` | 11 KB; no gain in time could be shown |
| Payers share the search for a page | Each event is read once for each payer with a backlog | Under six times with sixty payers, by `TestManyPayersShareASearch` |
| More garbage for a busy program, up to 32 MiB a core | 48 MiB | Not measured by itself |
| TypeScript gathers calls of `pay` | 709 to 1,040 a second, from 500 callers | 33,900 to 38,000, from 5,000 |

The package that reads and writes messages was compared with its former self on over 28,000 mutated messages, and on damaged memos of the sound ones. Every key, digest, memo, fault, delivery and report was the same.

## Choices

**A share is part of the cursor, and no parameter.** 537f0ad ignores a parameter that it does not know, so in a rolling upgrade every fetcher would have got every message. It refuses such a cursor.
A share is made of stripes of 256 positions. Shares by payer would not divide one large payer, and shares by account would not divide routed payments, which all use two.

**A page is an envelope of whole messages,** and no pacs.008 with many transactions. So a message has the same bytes and `MsgId` however it is fetched, and answers that name it still work.

**The standard library still parses.** It is now half of the payer's reading, at about 22 µs a payment. A parser of our own would save most of that, but would be the code that every caller's bytes meet first. It is a sixth of both gateways' time, and the largest gain that is left.

**A wrong guess: the cost on four cores would carry over to 32.** With only the cheaper tree, 30,000 a second took 250 µs each, and 84,000 collapsed to 13,000. Every waiting payment searched the history after every block, under one lock,
so the work grew with the backlog. Now the history tells each message of its holds' ends.

**A limit that stays.** Each delivery asks whether an earlier hold had its UETR. Only files of up to four million holds that this run has written have a sieve, so in a long run each larger file costs two reads for each payment. No run was long enough to show that.

## Not done

**One JSON transfer in a request** still takes about 130 µs. Over half is `net/http` and its system calls, and the rest is spread thinly.

**A payment with a `TxId` still logs four entries:** its mark, its `TxId`'s claim, its hold and the acceptance. One with only a UETR logs two. To make that two for all, a hold would carry further keys, under protocol 6:

- The entry gets a tagged field with up to three keys, which execution ignores. A writer's index gives each a record with the hold's position, as it does for a claim now.
- `Condition.Shared` must then drop a key from the entry, and not an entry from a chain, after its contents have been hashed for its waiter.
- `readHolder` finds the hold at the record's own position, and not after its claims. Older chains stay as they are, so both forms are read for ever.
- Audits, both judges and the TypeScript verifier must learn the field, and a look-up by a further key needs an answer.

That saves two of four entries, but few bytes: the keys stay, and the memo is most of the rest. Validators took 6 to 10 µs a payment, against the gateways' hundreds, so it was not the bottleneck.

## Tests that changed

`TestEachMessageComesOnceAndInItsPayersOrder` now draws a limit, a number of shares and an end of each page that is put back, and its former case is among those.
`BenchmarkPayee` measures a hundred usual payments, in place of one of SEPA.
