# A gateway in 400 MB

Date: 2027-01-10. Commit: 20c686d4. Status: current.

**The problem.** A gateway is promised to fit in 400 MB, which is 381 MiB, and [took up to 670 MiB](bugs/bug-297-gateway-memory.md). Each bound counted one thing, or one token's, and their sum was over 1 GB.
Under slow seals `--max-pending` [also capped the rate](bugs/bug-880-slow-seals-cut-the-rate.md), and could not be raised for that reason.

## Where the memory went

These are heap profiles at the peak, with `--max-pending` full, or with 70,000 payments in ISO 20022 that awaited a frozen payee. Each row is one change, and its gain is that line's in the profile.

| What | Before, MB | Change | After |
|---|---|---|---|
| Requests' entries, during their wait | 63 | `Client.BeginCommit` splits a commit in two, so they are used again at once | 0 |
| The table of pending keys, which doubled | 52 | Pages | 28 |
| A large block's answers and records, kept for the next | 59 | Only buffers for a quarter of `MaxPending` are kept | Up to 24 |
| A drained queue's room | 37 | It is given back | Up to 8 |
| A copy of the keys that are being saved | 26 | They are encoded as they are written | 5 |
| A copy of the postings that are being saved | 25 | None is made | 0 |
| Results in the API's form, and empty strings for keys | 7, and much garbage | Each is made as it is written | 0 |
| Old blocks, once a receipt has been asked for | Up to 128 | Those that no pending entry can be in give way to what is pending | 16, and the last second's |
| The text of messages that await their payees | 70 | It is dropped once none of it can be queued | 0 |
| Garbage and freed pages | 130 to 190 | The runtime gets a limit of 328 MiB, which moves up if the live heap comes near it | About 70 |

## The bound

One room of 160 MiB is for all unanswered work. The client tells what its entries take, whether or not a request still waits for them, and each message reserves its own by its size and its number of transactions.
Payments cannot take a further 32 MiB. So two gateways that are full of payments to each other can still answer them, and a small token is not shut out.

| Not chosen | Why |
|---|---|
| Refuse work by the live heap | Work grows after it is admitted, as its block is stored. And accounts, or others' holds, would then shut payers out |
| A bound in the client alone | It sees neither messages that await their payees nor their text |
| Count bodies that are not yet parsed in the same room | In an overload they would crowd out the work that is being carried |
| Lower `--max-pending` | It capped the rate already. It rose to 655,360 instead, which is 6.5 s of 100,000 a second |

## Stragglers

While one entry is late, a client takes little more. Under slow seals a bundle that missed its slot twice so let the log run dry. The room is now what the log has lately carried, for as long as later submissions overtake the late ones in time.
Without that condition, as in the first patch, an overload kept a longer queue, and `TestALoadThatTheLogCarriesIsAcceptedAndAnOverloadIsNot` failed.

## Measured

These are a gateway's resident peaks, in MiB, on three cores of a busy machine that also ran the validators and the load. The promise is 381, and 38 more for the accounts of the two rows in ISO 20022.

| Load | Before | Now |
|---|---|---|
| `--max-pending` filled in four stalls | 509, with 524,000 | 355, with 654,000 |
| The same with references of 64 bytes and receipts | Not run | 355, with 304,000 |
| 100,000 a second, with heights of 1.0 to 1.3 s, on four validators | 591, 615, 562 | 356, **390**, 353 |
| The same on eight, with heights of 1.7 to 1.9 s | 589 | 355 |
| 84,000 memos a second under the instant preset, far behind | 453 | 365, **396** |
| `scripts/instant.sh 84000`'s load, far behind | 400 | 352 |
| Instant payments to a payee that freezes | 533 | 403 |

After the 390, both stores were made to save a quarter sooner. That makes a third more files. The 396, the 352 and the run on eight came after that.

**The rate.** On four validators it carried 102, 95 and 102% of the load, and 102, 108 and 104% before: those heights are too quick to tell the two apart. On eight it carried 94% with heights of 1.67 s, and 66% before with 1.88 s, in single runs.
A transfer cost it 7.4 to 10.4 µs of CPU, and 7.2 to 9.0 before. One with a memo cost 28 and 31 µs, and 38 before.
With links 60 ms longer, leaders of the seal were replaced again and again. A gateway then carried 38 and 61%, 64% before, and the Go client 55%.

**With quick seals,** three runs each, alternately. Of 120,000 transfers a second, with no core to spare, it carried 93, 90 and 80% at 8.0 to 8.2 µs each, in 237 to 284 MiB. Before, that was 79, 85 and 94% at 8.0 to 9.5 µs, in 354 to 396 MiB.
At 3,000 instant payments a second, its CPU and its memory were as before.

**Sixty processors.** Sixty clients' fixed work fills three cores at rounds of 50 ms, so they ran with rounds of 250 ms, at 6,000 holds a second with memos of 1,900 bytes. A core was idle.

| Three runs each | Clients' cores | Their MiB | p50 beyond the payees' time, s | p99, s |
|---|---|---|---|---|
| 5151f1b8 | 1.26, 1.24, 1.16 | 732, 745, 774 | 0.53, 0.53, 0.51 | 0.78, 0.75, 0.66 |
| Now | 1.25, 1.17, 1.17 | 642, 653, 682 | 0.53, 0.53, 0.51 | 0.83, 0.84, 0.68 |

So the CPU and the median show no loss at that size, and the p99 is 0.02 to 0.09 s longer. With no core to spare, both fell behind alike.

## What is missed

- **A gateway that is short of CPU under memos can pass 400 MB.** The room does not count bodies that await parsing, nor blocks that await the history. Those were 25 and 77 MB in one profile.
- **Open holds come on top.** Four million take 180 MB, so a gateway that has them and is also full passes 400 MB. That was not run.
- **Nothing was run on many cores:** neither `scripts/instant.sh 84000`, nor 84,000 memos a second, nor sixty processors at their peak. At 28 µs each, those memos need 2.4 cores for the gateway alone.
- **The room caps rates where waits are long.** It holds about 110,000 memos of 350 bytes, which is 1.3 s of the peak, or 95,000 instant payments. A larger `--max-pending` enlarges it.
