# What one processor can cost the others

**Problem.** Three attacks needed only one processor's key. Opening accounts filled 2.1 GiB of every validator's memory in 116 s, for
good. False rotations at 1.7 MiB/s slowed everyone tenfold, since batches were limited by bytes. And a processor could veto an amendment
by rotating to a key that it named; replays of that amendment then cost 4 s for each MB.

## Decisions

**Whatever an entry leaves behind has a quota**, in genesis, which an amendment can change for one processor
([the list](../docs/operators.md#quotas)). An entry beyond it is logged as `over_quota`. Skipping its bundle instead would have cost the
innocent entries beside it their answers.

**Costly entries have a quota for each epoch, and no weight.** A rotation checks signatures, and an amendment may check hundreds of proofs
of possession. Weighing them in a batch would still have allowed thousands a second, and a bundle of them could have been too heavy for any
batch, which would have blocked its writer's window. Sixteen tries an epoch is more than anyone needs, and the seventeenth costs nothing.

**A rotation is signed by the new key too**, so nobody can claim another's. A processor that really holds a key which an amendment names
can still spoil that amendment, once for each key that it holds. That check is now the first, before any signature.

**Work in a batch** is known from the bundle alone, so that a committee can judge it without state. The unit is a byte of a plain
transfer. `go test ./ledger -run '^$' -bench Work -benchtime 256x` gives the time to decode, check and execute each kind of flood. These are
medians of three runs on a busy machine, with 20 million accounts in each book:

| Flood | ns for each entry | ns for each unit of work |
|---|---|---|
| Plain transfers | 263 | 7.7 |
| Bundles of one transfer | 50,777 | 12.3 |
| Deadlines and the longest references | 662 | 6.3 |
| Chains that fail at their last transfer | 295 | 4.5 |
| Holds that lapse | 770 | 11.7 |
| Holds and their acceptances | 616 | 9.0 |
| Freezes | 205 | 3.1 |
| Attestations | 242 | 3.7 |
| New accounts, up to the quota and beyond | 172 | 2.6 |
| False rotations | 241 | 1.1 |

None is over 1.6 times as costly as plain transfers. Holds that lapse were 2.3 times, until their map was keyed by an integer and their
payers' balances were loaded together. A full quota of holds, each on another account, took 10 MiB at its peak.

Any one bundle fits in the smallest quota allowed, so a writer need not know its quota, and lowering one strands nothing. The price is
that no processor can be held below about two full bundles a batch.
