# What one processor can cost the others

Date: 2027-01-04. Commit: 8263dbf. Status: current.

**Problem.** Three attacks needed only one processor's key. Opening accounts filled 2.1 GiB of every validator's memory in 116 s, for
good. False rotations at 1.7 MiB/s slowed everyone tenfold, since batches were limited by bytes. And a processor could veto an amendment
by rotating to a key that it named; replays of that amendment then cost 4 s for each MB.

## Decisions

**Whatever an entry leaves behind has a quota**, in genesis, which an amendment can change for one processor
([the list](../docs/operate/amendments.md#quotas)). An entry beyond it is logged as `over_quota`. Skipping its bundle instead would have cost the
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
that no processor can be held below 192 KiB of work a batch.

## What a flood does to the others

The aim was that the worst flood move the other processors' p99 by less than a fifth. **It is missed: the worst doubles it.**

`go test ./test/e2e -run '^$' -bench HostileNeighbour -benchtime 1x -flood-time 5s`: 4 × 4 validators of one thread each on one idle
32-core AMD EPYC with one disk, rounds of 50 ms, and the default quota. Four processors send 100,000 transfers a second in all, open
loop, and a fifth floods. The figure is the worst honest processor's p99 during the flood, over the mean of those before and after it
(94 to 120 ms). It has not been run on the full fleet.

| Flood | Entries logged a second | p99 over the quiet one, in three runs |
|---|---|---|
| A trickle of deadlines that fall between headers | 1,900 | 1.05, 1.06, 1.07 |
| Plain transfers, as many as all the others send | 96,000 | 1.06, 1.04, 1.04 |
| False rotations | 73,000 | 1.12, 1.12, 0.98 |
| Bundles of one transfer | 4,600 | 1.13, 1.14, 1.14 |
| New accounts with full profiles | 54,000 | 1.35, 1.35, 1.29 |
| Plain transfers, up to the quota | 521,000 | 1.36, 1.23, 1.40 |
| Deadlines and the longest references | 168,000 | 1.53, 1.43, 1.44 |
| Plain transfers up to the quota, one in a hundred with a deadline | 526,000 | 1.73, 1.97, 2.17 |
| Holds that lapse | 263,000 | 2.10, 2.08, 2.10 |

Single runs of 3 to 8 s on a machine that was busy with other work gave up to 2.7, and once 4.2. On that machine, before committees
enforced `batch_work`, six floods gave 1.0 to 4.9.

There are two causes.

- **The default quota is five times the honest load here.** It must let one processor carry 450,000 transfers a second, and a processor
  that is allowed so much is felt: 1.2 to 1.4 for plain transfers. The remedy is a quota near each processor's real peak. That needs a lower
  floor for `batch_work`, and so a writer that cuts its bundles by work and copes with a quota that falls. It is not built.
- **A deadline that falls between two headers undoes the block's work ahead.** Alone that costs 6%, but it puts the execution of the whole
  flood back on the path to the seal. In a profile under the flood of holds, `Execute` had 39% of a validator's time, and anticipation 14%. If an
  honest leader stamped a header with the due time of its last round, validators could guess that time exactly. But the headers' times
  also steer the validators' clocks and the writers' aim, so this has not been tried. *It now undoes [only its own round and the later ones](cheap-holds.md#work-ahead).*

## What went wrong

- The default `batch_work` was first a constant, sized for the 80 batches a second of the full fleet. A small network has 20 or 40, and held
  one processor to about 110,000 transfers a second. It now follows the network's pace.
- Work ahead was first skipped whenever the table of holds was due for compaction. One hold that ended in each block would have
  switched it off for everyone. The table is now compacted around the open draft.
