# History is coded across the fleet

Date: 2027-01-08. Commit: bd725b13. Status: current.

## The problem

By calculation, an 8 TB validator is full after 58 days at 50,000 transfers a second. Pruning still needs 320 whole copies, and a wiped archive fetches the whole log.
[docs/operate/history.md](../docs/operate/history.md) describes what was built.

Later entries have [a panel code each volume](coding-once.md), [menders](menders.md) decode for others, and old shares [bound into tomes](tomes.md).

## The choices

| Question | Chosen | Others, and why not |
|---|---|---|
| The code | 81 of 240, four twins: 12 copies, and a repair copies one share | Plain Reed-Solomon keeps 3 copies, but each repair fetches the whole log. Two dimensions keep 4.5, but a prototype coded at 14 ns a byte, and its sources read twice the log for a repair |
| The coder | Leopard above 64 shards: 0.4 ns a byte, 75 MiB of tables, 0.19 s to build them | A matrix took 4 to 5 ns a byte for 159 parity shards. It is used for small fleets, since it needs no tables |
| Learning who holds shares | Signed claims, pulled from neighbours: 18 questions a minute at 960 | Asking everyone is 959 connections for each validator. Claims in the log would change its format and load the committees. BLS would add up, but costs a pairing for each part that may be false |
| Who decodes for a reader | The validator that was asked | A shard has every processor's entries, so a gateway may not see one. Audits then needed no change either |
| A fleet of another size | The code follows the seats in genesis, and more validators are more twins | A code for each volume would need a rule for each code, and old volumes would still have to outlive the larger fleet's liars |
| Protocol 3 | Never coded | Validators hold different votes for those blocks, so they would code different bytes |
| Shards of 256 KiB | Hashes add 4%; two volumes in memory are 45 MB | With volumes of 64 MiB they add 1%, but a receipt that must be decoded costs three times as much |

## What was wrong at first

- **Being coded must not excuse a wiped validator from fetching a block.** That is [D2](bugs/bug-d2-two-archives-were-all-the-history.md) again: each lost disk would cost a copy before the shares are safe.
  But asking it to see 880 claims itself would have 240 wiped validators all fetch the whole log. So claims pass on the height that was once shown safe. That excuses fetching, and never deletes. `FLAW=CodedIsSafe` has it.
- **Claims of the newest volume never agree** at a volume every 3 s, so no head would have 320 witnesses. A claim names the last volume that ended well before its beat.
- **A newcomer to an upgraded network never became complete.** Fetching goes down from the block above a hole, and the first coded block had been dropped. The simulator found it in 2 seeds of 220, 119 and 147.
  Each descriptor now names the last header that is not coded: `TestBlocksBelowAndAboveTheSafelyCodedOnesAreFetched`.
- **The simulator at first missed a planted rule of 640,** in all of 8 seeds, since nearly everyone had coded before anything could be dropped. It now stalls just enough coders, and catches that in 7 of 12. The true rule then passed 200 seeds.
- **The first model could not tell 640 claims from 880.** It gave every honest validator the whole block, so those that had not claimed were the slack. It now starts with the fewest copies, and finds the loss in six steps.
  A flaw in which a newcomer inherits a leaver's claim broke nothing in that first model, and was taken out; the code signs each claim for one fleet.
- **Re-keying was not counted as a loss of shares,** as it is not for archives. It is how a lost validator is replaced, so it now is.

## Measurements

These are from one shared AMD EPYC machine.

Four one-thread validators shared two cores at 200,000 transfers a second, with the code forced to 81 of 240. Runs of 20 s alternated, each after 14 s of load. The machine's noise is larger than any difference in time.

| Coding | p50, ms | p99, ms | CPU of a validator, % of a core | Memory, MiB |
|---|---|---|---|---|
| Off | 84, 79, 87 | 177, 432, 154 | 30, 26, 32 | 118, 116, 112 |
| On | 73, 82, 87 | 121, 136, 154 | 25, 31, 32 | 371, 396, 386 |

An earlier pair had no warming up, so all four built Leopard's tables during it: p99 was 164 ms without coding, and 203 with it. The other figures are in [the guide](../docs/internals/coding.md#costs).

## The default

At 960 validators, the first coder [about doubled the waits after a fault](a-tight-quorum.md). Three things changed before coding became the default:

| Change | Gain |
|---|---|
| A shard is hashed in leaves of 4 KiB, sixteen at a time | `BenchmarkEncode960`, alternating: 279, 313 and 308 MB/s before, and 684, 646 and 753 after |
| Coding rests when a block is overdue, and catches up at twice the log's speed, not four times | Not measured apart |
| Tables are built at the start, and the collector counts them with the balances | Not measured: only fleets of over 256 have tables |

[At 120 validators](past-runs.md#before-credit) it then cost 0.02 core, about 100 ms of the healthy p99, and no more than the noise after a fault. **It has not run at 960 since.**
With 56 validators on five cores, it still about doubled the waits after faults, in three runs. The cause was not found. We took that cost, since a default that fills every disk in two months is worse.

Coding only off-peak was not built. It would hide the cost from any short benchmark, and a wiped validator would have hours of whole blocks to fetch.

## Profiles

Four validators cannot share 8 GiB if each must first hold 40 GB whole, so the founding itself codes the profiles, and there is no rule for dropping. A second keeper runs the same scrub and repair over them.
That doubles the claims. One claim for both would not, but needs a keeper with two chains. Volumes of 81 pages, each page a shard, would take 85 MB for each repair that must decode, so pages are packed as runs are.

`host found` for 960 validators and 150 million profiles of 256 bytes took 161 s on two cores, and gave each of its four validators 500 MB. That network was not run.
Among 16 validators with a million profiles, at 20,000 transfers a second, four that were wiped voted after 3.7 s and were complete after 10. Each fetched its 130 MB once, and its files came back byte for byte.
The simulator has no coded profiles.

## What is open

- Silence stops dropping: 81 of 960 are enough. Falling back to 640 claims when a disk fills was left out, since then 319 liars and one lost disk lose blocks.
- Nobody checks that a claim is true. The count allows for 319 false ones.
- The log itself does not refuse an amendment that outruns repairs. Only `amend submit` does.
