# Splitting the writer

Date: 2027-01-04. Commit: cc860b9. Status: current.

## The problem

`Writer` had 17 fields and 89 methods, and 22 and 109 once it had gained chains, a horizon and the mirror of accounts. Its state was
grouped in structs, but any method could change any of them. The worst case was a look-up in the index of keys: on an error it emptied
the index, gave up the generation, moved the outbox back into the queue and sent messages, all under a caller that might be
halfway through that queue.

## The options

| Option | For | Against |
|---|---|---|
| Move methods onto the structs, in one package | The smallest change | Nothing would stop the next change from reaching across again |
| **A package for each part, under `writer/internal`** | The compiler forbids cycles and reaching in; the validator has the same shape | The public types are defined in `env`, and `writer` has aliases for them |

## What changed

At first there were fifteen small packages; there are now [six](#from-fifteen-packages-to-six). `Writer.Step` calls them in the order of a transfer's path. The largest type has 33 methods, and
`Writer` has 30. Three calls used to go upwards, and each became a result that the Writer acts on:

- `sources` returns verified blocks, where it used to learn them.
- `head` counts the validators that deny a stored cursor, and the Writer restarts if they are too many.
- `logged` records an error of the index and finds nothing more. No bundle is cut meanwhile, and the Writer restarts between two parts.
  This is the one change of behaviour: the restart may come a Step later.

The flag that six places set to say "the neighbours may have changed" went: the Writer compares the sources and the schedule instead.
Checks that also changed something were renamed or cut in two (`fault` became `review`, `due` became `Await`). Two queries still finish
deferred work, which no caller can observe: `Keys.Find` flushes the last block, and `Set.Has` sweeps answered keys.

Private words gave way to usual ones: `Pen` is `BundleSigner`, an asker is a waiter, to sift is to deduplicate, to file is to flush, to
land is to confirm, an errand is a fetch, and an audition is a trial.

## The evidence

    go run ./cmd/tidewater-sim --digests --seeds 1000
    go run ./cmd/tidewater-sim --digests --seeds 100 --scenario forged-reads   # and payments, and duel

These print a hash of each seed's whole trace, with every message. Before the split (3d535ff) and after it, all 1,300 lines were the same
(SHA-256 of the four outputs together: `d0dac29f4e3ae0fb…`). That includes two seeds, 459 and 873, which failed on both sides for
reasons outside the writer. The simulator has no horizon and no failing index, so only unit tests cover those.

`BenchmarkRound` times the Step that answers 30,000 transfers. Five alternating runs on a busy machine gave medians of 6.0 ms before and
5.9 ms after.

## From fifteen packages to six

Fifteen was too many for 4,500 lines. Eleven had one file, a reader had to open six to see how a block arrives, and every
method that one neighbour needed had to be exported. So the types stayed, and the packages now follow the four jobs:

| Package | Was |
|---|---|
| `follow` | `head`, `peers`, `nonces`, `sources`, `fetch`, `seek` |
| `pending` | `pending`, `logged` |
| `send` | `generation`, `outbox`, `routes` |
| `reads` | `reads`, `mirror` |
| `env`, `keytable` | the same |

The names in this entry's earlier sections are now those of files. One call had to turn round: `Sources` returns a new
schedule, where it used to give it to `Routes`. The aliases also hid the fields of `client.Result`, `Balances` and `Progress`
from `go doc`, so the client now declares those three itself; the conversions compile only while both sides agree.
The simulator's digests of 40 seeds were the same before and after.

## What went wrong

- The first comparison was worthless. Its 1,300 hashes matched, but 1,285 of those runs had failed within moments, because the simulator
  had not yet been brought up to the new core. Count the lines with `failed=true` first.
- The first version passed each `Result` by value through two more calls, and that Step was slower in all five pairs: 7.3 ms against 7.0.
