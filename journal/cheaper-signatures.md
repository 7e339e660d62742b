# Cheaper signature checks

Date: 2027-01-04. Commit: f12aab9. Status: current.

*The counts of checks in a round are from before [waves](waves.md). Tables of key sums, dropped here, were [built later](votes-first.md#kept). So were [remembered hashes, and tables for Ed25519](tables-for-frequent-keys.md).*

Profiles of running validators put BLS checks at 26% of the CPU or more, and Ed25519 batches at 12%. In a round of the full network
a validator checks two certificates of 20 keys alone, two of 640 to 700 keys, 32 more in groups of 11, and 240 bundles from 60 writers.
The aim was to pay less for the same answers, using only the libraries' arithmetic.

## Result

    go test ./keys -run '^$' -bench 'Checks|Bundles' -cpu 1 -benchtime 100ms

Old and new ran alternately, nine times each, on a 32-core AMD EPYC with a load average over 100. The same work then varies by
half from one moment to the next. So a throwaway test also linked both versions and called them in turn, 301 times. Its ratio, the median
over pairs of calls, is the figure to believe; the benchmark's medians flatter the change.

| Check | Benchmark's median, µs | Quickest call, µs | New ÷ old, in pairs |
|---|---|---|---|
| 20 of 30 keys | 1,459 → 1,241 | 926 → 847 | 0.92 |
| 80 of 120 | 1,567 → 1,371 | 1,015 → 894 | 0.90 |
| 670 of 960 | 2,607 → 1,813 | 1,563 → 1,149 | 0.76 |
| 11 certificates together | 7,693 → 6,521 | 4,640 → 4,226 | 0.88 |
| 60 bundles from 60 writers | 1,208 → 944 | 738 → 650 | 0.91 |
| 128 from 60 | 2,337 → 1,759 | 1,450 → 1,219 | 0.88 |
| 240 from 60 | 3,685 → 2,619 | 2,503 → 1,905 | 0.77 |
| 128 from 240 | 2,108 → 2,072 | 1,459 → 1,475 | 1.00 |

Weighted by a round, that is about 13% of the BLS checks. The change to Ed25519 was taken out again; see below. The effect on the wait was not measured.

## Where the time goes

The quickest of 300 calls, in µs.

| | blst 0.3.17 | gnark-crypto 0.22.0 |
|---|---|---|
| Miller loop of 1, 2 and 12 pairs | 252, 419, 2,027 | 248, 413, 2,038 |
| Miller loop of 1 pair, with lines prepared | not in the Go binding | 186 |
| Final exponentiation | 356 | 285 |
| Hash to the curve | 60 | 84 |
| Subgroup check | 40 | 37 |
| Decompress a signature | 14 | |
| Multiply by 64 bits: one point; 11 at once | 33; 157 | |
| Make affine: one point; 12 at once | 3; 6 | |
| Add 20 keys; 640 keys | 24; 470 | |

A loop costs 90 µs and 160 µs for each pair. With the final exponentiation, that is nine tenths of a single check and over half of a group.
What is left to gain lies in making fewer checks: 32 certificates take 11.2 ms as one group, and 12.3 ms in groups of 11.

## Kept

- **One Miller loop.** The library's pairing context gives the signature a loop of its own, and starts another after eight pairs.
  `Verify` hands all pairs over at once, and the library takes up to 16 in a loop. The binding would spread them over goroutines,
  one loop each, so the package turns that off.
- **One product for the weighted signatures**, with weight 1 for the first, so a single check is just a group of one. The other weights
  now have 64 random bits; they had 63, since one bit was set to avoid zero. A zero weight is no likelier than any other lucky guess.
- **The total minus the missing.** The keyring keeps the sum of all keys that it has seen. A claim that names most of them subtracts the rest,
  which takes 236 µs for 670 of 960, under one lock instead of 670. A process that has seen many networks' keys just adds as before.

`keys/reference_test.go` compares this equation with the library's plain verifier. Three faults were planted, and it or the older tests
caught each: no subgroup check, equal weights, and a repeated key counted once. Removing
the test for a key at infinity fails nothing, since such claims are refused anyway; it stays because the loop is not defined there.

## Dropped

- **One term for each Ed25519 key** (built in 7315a07; the rows for bundles above are its figures). Adding up the factors of a repeated
  key saves a tenth of a batch, which is about 1% of a validator. The library's batch cannot do it, so it meant writing out the equation
  that decides who may spend money. That is not worth 1%, and Ed25519 is the library's again.
- **Another library.** gnark-crypto wins 71 µs on each check and loses 24 µs on each hash, which comes out level over a round.
  herumi's library was not available, and is unmeasured.
- **Prepared lines for the generator.** They need a loop of their own, which costs more than one more pair in the shared loop (186 against 165 µs).
- **One inversion for all points.** It saves under 1% of a group, and one point at infinity would spoil the others.
- **Remembering the hashes of signed messages.** It would save 3 to 5% of four checks, about 1% of a round. The binding cannot sign a
  hashed point, so it would also mean leaving the library's signing routine.
- **Sums of blocks of keys.** Not built. Committees are drawn at random, so signers do not come in blocks of the fleet. Tables for every
  subset of four keys would take 240 additions, against the 290 that remain.
- **64-bit weights for Ed25519.** Not tried, since it would lower the security of a batch.

## Wrong guesses

- That blst was missing its ADX path. `perf` shows `mulx` routines on top. The tests also pass in the portable build that the README describes.
- That looking up 670 keys was a large part of their sum. With warm caches it is 16 µs; the additions are the cost.
- That merging Ed25519 keys would save a quarter. It saves that share of the additions, but over a fifth of a batch goes to decompressing each R.
