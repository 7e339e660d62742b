# Tables for frequent keys

Date: 2027-01-08. Commit: a4762cf. Status: current.

*Keys now [get a narrow table first](a-validators-fixed-cost.md), and sooner.*

**Problem.** Among 960 validators at 200,000 transfers a second, Ed25519 took 18% of a validator and BLS 14%. Each second has about 1,200 bundles
from 60 writers, and 90 proposals. Bundles were [checked in batches](cheaper-signatures.md) already.

Figures are medians of calls made in turn, on a busy AMD EPYC. None is from a fleet.

## Ed25519

| µs for each signature, in three runs | Alone | 15 together | 60 together |
|---|---|---|---|
| The library | 38, 30, 30 | 15, 20, 20 | 18, 23, 27 |
| Tables | 15, 12, 11 | 8, 11, 11 | 11, 13, 14 |

`go test ./internal/runtime/regulars -run '^$' -bench Regulars` makes the same comparison.

**Choice.** A table for each frequent key, and one for the base point, give s·B − h·A in 56 additions and no doubling. R is never decompressed: the sum is compressed, with one
inversion for the batch. The field is CIRCL's, and `filippo.io/edwards25519` makes the points and scalars. The formula for one addition is written out here.

A table can only confirm the strict equation, which implies ZIP-215's. The old library judges all the rest. `TestTablesChangeNoVerdict` tries every mixture of
small-order parts and odd encodings, and holds the tables to `crypto/ed25519`.

**Costs.** A table takes 384 KiB and 2 ms, and there are at most 160. All writers would earn theirs in the same second, on every validator, so at most one is built for each 256 signatures.
A signature that a table does not confirm is checked twice.

**What failed.**

- Tables with the library's own `Point.Add` took about 23 µs where its batch took 26. [The patch](tables-for-frequent-keys.patch) has them.
- The tables began in `keys`. CIRCL is a download of 55 MB, which `TestTheClientIsALightLibrary` refused. So only the program links them.

**Review.** A second reading found no fault. `TestEveryPathFollowsTheRule` holds single checks, batches and tables to ZIP-215 as a third library computes it, and
`TestTheFieldCarriesAtEveryEdge` holds CIRCL's field to `math/big`. Both run again without ADX and AVX2.

## BLS

| | Before | After |
|---|---|---|
| A check that reuses the signer's hash to the curve, as 98 of 100 could among eight validators | 1.82 ms | 1.71 ms |
| The sum of 900 of 960 keys, as the total less the missing | 338 µs | 156 µs |
| The sum of a random 670 | 358 µs | 358 µs |

No validator checked one certificate twice, so verdicts are not remembered.

**Dropped: prepared lines,** which blst's binding lacks. With gnark-crypto 0.22.0, preparing a key's lines, the loop and the final exponentiation took 1.17 ms against blst's 1.33,
or 0.96 if the same signers recur. In a large fleet they seldom do. That is about 1.5% of a validator, for a second library that decides what is sealed. The patch has that trial too.
What is left to gain still lies in making fewer checks.
