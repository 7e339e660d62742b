# Executing from rows

Date: 2027-01-09. Commit: 93f881b. Status: current.

**Problem.** Every validator executes every payment. A model that profiled 537f0ad found 478 CPU-ns for a transfer and 1,546 for an accepted hold, of which [coding](coding-once.md) was 84 and 312.
The targets were 320 without a new format, and 700. **Both are missed.** With coding, a transfer now costs about 385 and a hold about 1,300, and most of that gain is coding's.
The changes here take about an eighth off the ledger's work. That is some 5% of a whole validator's cost for a transfer, and for a hold it is lost in the noise.

## Measuring

`tidewater bench cost` gives the slope of a validator's CPU between two rates. Two things made its first figures false.

- With eight seconds at each rate, coding had a *negative* cost. A volume is coded up to an epoch after its blocks, so the low rate paid for the high one. Each rate now settles for an epoch and a half.
  Sixteen validators with the fleet's code then showed 94 ns for coding, beside the profile's 84.
- With their own code, sixteen validators each store half of the history, which cost 80 ns. So the command starts twelve, which code nothing, and coding is timed apart.

On a busy machine one build gave from 321 to 560 ns. Small changes were therefore timed in one process, with the old and the new `ledger` taking turns on the same blocks, in alternating order.
Always running the new one first had hidden a gain of 5%.

## What changed, and what each gained

These are shares of the ledger's time, which is decoding, execution and the hashes of both, with 150 million accounts and no AVX-512. That is about 300 ns of a transfer and 950 of a hold.
An instant payment here is a hold with terms, a linked claim and a memo of 350 bytes.

| Each with those above it | Transfer | Accepted hold | Instant payment |
|---|---|---|---|
| Leaves are written where they are hashed; chains are executed in place; balances and holds are prefetched, 128 entries at a time | 1 to 6% | 2 to 5% | About 5% more than a transfer |
| One parser reads many entries into rows without pointers, and the rules and the leaves take those | 7% | 6 to 10% | |
| On arrival it checks numbers without decoding them | 9 to 16% | 7 to 13% | 7 to 10% |
| A payload is brought back into the cache before it is executed | 10 to 15% | 8 to 10% | 13 to 16% |

The prefetch alone took the cache misses from 42 to 32 ns for a transfer, and from 112 to 61 for a hold. It is twelve lines of assembly, since Go cannot say it. Other processors, and the tag `purego`, load instead.
Smaller changes to the table of holds, and encoding a hold in place, were lost in the noise.

**The price.** Whoever reads one entry at a time now goes through a row. `Entry.Read` takes 36 ns for 21, `Result.Each` 41 for 32, and `Result.Changes` 24 for 21. That is about a hundredth of what a client spends.

## A whole validator

These are CPU-ns from `tidewater bench cost --periods 1`, without coding, which adds about 10 to a transfer. The commits took turns on a 32-core AMD EPYC that ran nothing else.
AVX-512 was off unless stated: `hasSum16` was false, and `GODEBUG` turned it off in the runtime.

| Two networks at once, on six cores each | 93f881b | With the changes |
|---|---|---|
| Transfer | 416, 385, 388, 405 | 390, 360, 361, 521 |
| Accepted hold | 1,296, 1,128, 1,306, 1,303 | 1,233, 1,293, 1,046, 1,740 |

In the last run of the new code, the cores waited 4.7 s for their host, and in the others 0.15 s at most. No run was audited, and none had a missing or wrong answer.
On three cores of a busy machine, single runs of a transfer gave 416 and 426 before, and 497 after, and of a hold 539 and 1,498. So the command needs an idle machine.

| Four networks at once, with a profiler | 93f881b | With the changes |
|---|---|---|
| Transfer | 532, 497 | 439, 538, 492 |
| Of which the ledger, by the profile | 389, 352 | 316, 337 |
| Transfer, with AVX-512 | 482, 439 | 441, 484, 454 |
| Transfer, with bundles twice as long | 487, 465 | 403, 485, 481 |
| Accepted hold | 1,691, 1,585 | 1,409, 1,586, 1,451 |
| Of which the ledger | 1,186, 1,214 | 1,191, 977 |

One run of the old code did not finish, and one profile of the new was lost. The networks slowed each other: hashing that has not changed took about a fifth longer than in the first profile.


## What is left

Of a transfer's 260 ns in the ledger, 86 are 2.8 blocks of SHA-256 and 32 are two cache misses. The kernel takes 25 to 28 ns a block, and its bare instructions 21 to 24. A hold has about 8.5 blocks.
Outside the ledger no line of the profile is over 15 ns: the disk's write and sync, the sockets, AES-GCM, and signatures. All copies in and out of TLS together are under 8.
So the next large step is to hash less, which is [a new format](one-leaf-for-all.md). By counting, one leaf for the signature, the payer and the payee would save 0.65 blocks of a transfer at 200,000 a second, 0.9 at 600,000, and about four of a hold.

## What failed, or was not built

- **Prefetching three strides ahead, a few entries at a time,** so that hashing would hide the misses. In a small program that hid all of them. In the ledger, sixteen entries at a time cost 44 ns, four 68 and one 174.
  Once the caches are cold, the misses seem to be mostly walks of the page tables in a virtual machine, and a prefetch waits for its walk. [The patch](executing-from-rows.patch) has that loop.
- **Tuning alone,** with the rules still on `Logged`, gave the first row's 5%. **A build guided by a profile** showed no gain through the noise, in one run.
- **Parsing only once.** A payload is still read on arrival, in 11 ns, and again for execution, in 16. Keeping rows of 88 bytes with each bundle would quadruple what the pools, the recent blocks and the clients hold, to save under 11 ns.
- **A ring of holds in place of the hash table,** with a binary search for old ones. Finding and indexing a hold take about 35 ns, so it could save 20 of 1,000. Answers to old positions would cost several times what they pay for.
- **Longer bundles.** Twice the length saved 11 to 53 ns in the five pairs above. By the profile about 10 of that is signatures, and the rest is leaders' messages, which a quarter of those validators handle and a thirtieth of a fleet's.
  A writer also doubles its bundles already once 64 are on their way. At 600,000 a second the busiest has about 110, so a fleet would save only some five signatures in a round of 70.

## Evidence

The old and the new parser agreed on 1.5 million payloads, most of them damaged. Old and new execution gave the same results, books and balances for 530,000 mixed entries under each of protocols 3 to 6.
Both were single runs beside a copy of the old package. The stored fixtures and the vectors pass unchanged.

`TestAChainSharesOneFateWhereverItLiesInItsBundle` is new. `TestEveryLayoutReadsWhatAScanDoes` now compares the same bytes through `readRows`, and also `EntryLength`. The planted bug `lapse-not-told-to-payee` moved with its code, and is still caught.

**Quotas.** `TestTheDefaultsAdmitTheTargetRatesInABurst` shows that the defaults need no change. In a burst of the usual load, 600,000 transfers a second use 85% of the busiest processor's work and 59% of the batches.
120,000 holds with terms use 63% and 45%, and 77% of that processor's open holds if each is answered in two seconds.
