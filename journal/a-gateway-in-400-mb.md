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


