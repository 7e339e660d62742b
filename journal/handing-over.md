# Less between a draft and its vote, and after a seal

Date: 2027-01-08. Commit: dcbe83c. Status: current.

**Problem.** Batches were executed ahead of the draft, but every processor's tree of credits was hashed only after it, and all results a second time.
After the seal, the prover hashed the results a third time and parsed the whole block, if any one follower wanted credits.

| Change | |
|---|---|
| A table of layouts | The high bits of twelve bytes say where a transfer's four numbers end. The old parser fills the table in, so there is one grammar |
| A forest of credits | Each node is hashed when it is full, beside other processors' nodes |
| Handing over | Execution keeps each slot's tree, and four bytes for each entry: where it ends, and whom it notifies. The prover copies only its followers' credits, in one pass |

No byte changed.

## Figures

    go test ./internal/protocol/chain -run '^$' -bench 'Payment/(transfer|terms)$/guess-right' -cpu 1 -benchtime 60x

CPU-ns for each payment, in three alternating rounds, on an AMD EPYC with twice as many busy threads as cores.

| | After the draft: transfer | Hold with terms | After the seal, for one follower: transfer | Hold with terms |
|---|---|---|---|---|
| Before | 64, 57, 50 | 151, 128, 132 | 171, 151, 130 | 437, 316, 349 |
| The table alone | 65, 67, 47 | 115, 138, 98 | 175, 186, 116 | 288, 383, 238 |
| All | 21, 23, 16 | 21, 21, 15 | 30, 34, 22 | 53, 52, 34 |

That noise hides the table, and any change in the whole cost of a vote. By itself, the quickest of twenty runs read a transfer in 9.9 ns against 14.0, and its length in 7.7.
The forest was not timed apart from handing over.

On real processes, 4 × 4 validators of one thread each had a quiet 32-core EPYC without AVX-512, with 60 processors and 150 million accounts. These are slopes
of a validator's whole CPU under steady load, from 50,000 to 650,000 transfers a second, and from 20,000 to 170,000 holds.

| Three alternating rounds | Before | After |
|---|---|---|
| A transfer, ns | 388, 357, 395 | 365, 380, 332 |
| An accepted hold with terms, ns | 2,300, 1,805, 1,990 | 1,570, 1,575, 1,510 |
| p50 at 170,000 holds a second, ms | 270, 249, 264 | 216, 210, 206 |

**A plain transfer gained no more than the noise, and both aims are missed.** On such a machine its floor is about 65 ns: TCP 7, AES-GCM 13, the disk 7, the balances 20, and by
estimate 9 each for signatures and for hashing each byte once. The 2.8 blocks of SHA-256 that protocol 4 needs make that 120. So a transfer costs three times the higher floor, where the aim
was twice. A hold's floors are about twice those, so it costs six times, with the serving of seven followers.

In one profile of 358 ns, SHA-256 had 61, cache misses 47, parsing 36, the rules 37, making leaves and nodes 53, copying 15, TLS 15 and signatures 14.

## What failed

- **Chaining each processor's credits, to copy them when asked.** With thirty followers that was a cache miss for every link and entry: 577 ns a hold.
- **A shorter chain of dependent instructions in the kernel for AVX-512** ([patch](handing-over.patch)): 124 ns for a node against 122.
- **Three dependent loads without branches,** in place of the table: 12.7 ns.
- **A second path through the rules, for plain transfers,** was not built. It might save 45 ns, which is a hundredth of a core at 200,000 a second.
