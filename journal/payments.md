# Deadlines, holds and chains in the ledger

Date: 2027-01-04. Commit: 8263dbf. Status: current.

**Problem.** Tried as a new user would, the ledger moved money correctly and was of no use to an instant-payment scheme. A
pending transfer posted 195 s later and could not be withdrawn, a payee could not refuse, and nothing had a time or a reference.
The constraint was that a plain transfer grow by no byte, and cost under 3% more. The rules are in
[formats.md](../docs/reference/formats.md#the-rules-of-payments).

## Decisions

**Optional fields.** The top bit of an entry's kind says that a set of flags and their values follow. A kind for each
combination would have needed 32 kinds of transfer, and a return as a kind of its own would have escaped every
`Kind == Transfer` in exports and statements. A result's three lists are now one byte each when empty, so a bundle is one byte shorter.

**A result says all that its entries did.** Undo, restoring a checkpoint, starting from a bookmark and a processor's mirror all
add up `Logged.Changes` without any state. An `accept` names only a position, so its result carries the hold that it ended. The other
way, to have the `accept` repeat the hold's accounts and amount, would have made the gateway look each hold up before answering it.

**Lapses are entries that the log makes**, at the end of a block, each with a position and a receipt.

| Option | Why not |
|---|---|
| The payer's processor sends an entry to reclaim the money | A hold would outlive its time whenever that processor is down |
| A lapse has no position | Events resume by position, so one could be missed or repeated |
| Lapse at the start of a block | The money could be spent a block sooner, but nothing could be executed before the header's time is known |

At most 4,096 lapse in a block, oldest first. A processor that lets its whole quota lapse at once delays another's by 16 blocks.
Such a hold can no longer be accepted, so the delay changes no outcome.

**Time and work ahead.** Validators execute batches before their header exists. The draft runs at the earliest possible time, and
every comparison with that time narrows the interval in which its answer holds. If the header's time is in the interval, the work is
kept. Executing at the *previous* header's time would have needed none of this, but then an entry could post in a block whose time
is past its deadline, by as long as the network had been halted. That is the very defect.

*The table has since [changed](cheap-holds.md), as has the guess of the time, and a payee's chunk [has its holds too](governing.md).*

**The open holds** are one array in order of position, with ended ones marked until they are the majority, and a lower bound on the
time of each page of 256. A map and a heap would need sorting for every checkpoint. The array is copied in one step when a scan begins,
and makes the checkpoint's first chunks, one payer to a chunk so that a processor can fetch its own. Whoever restores adds each hold
that a later block begins or ends, and the two cancel in any order.

**A hold must always be able to go back.** Its payer could otherwise be paid up to 2^63 meanwhile. Looking up the held money on every
credit would cost plain transfers a miss of the cache. So held money is limited to 2^62 an account, and only a balance above that looks.

**Frozen accounts** are a sorted list in the book, under a quota. The sign bit of the balance would have been free and unlimited, but
every reader of chunks and of `Changes` would have had to mask it. A processor with frozen accounts pays a binary search for each debit.

**A proof of a balance is the receipt of an `attest` entry.** A Merkle tree over 150 million balances would add hashes to every
transfer, and the whole of one costs about 350 ns. The price is that a proof takes a position and a commit's wait, that it can be had
only for the present, and that it shows the other balances which its bundle attested.

**`--history` keeps its six columns**, which outside tools read. Times, references, answers and lapses are in `--entries`.

## What a plain transfer costs

`go test ./internal/protocol/chain -run '^$' -bench Transfer -benchtime 40x`, on an idle AMD EPYC, eight runs of each in turn, cd08507
against 69dc5fc. Medians, in nanoseconds for each transfer, to decode, check and execute it:

| Transfers in a bundle | Before | After | |
|---|---|---|---|
| 16 | 1,717 | 1,688 | −1.7% |
| 160 | 352 (332 to 395) | 356 (332 to 372) | +1.1% |
| 2,000 | 207 | 207 | +0.1% |

The runs differ among themselves by more than these differences. Execution alone, at 160, went from 158 to 167 ns. The first version
cost about 8% more on a busy machine, which sent us back: an `Entry` had grown from 72 to 128 bytes, and every validator filled one
twice for each transfer. The check on arrival now reads a plain transfer without one.

## What went wrong

- The store keeps a block as an outline, field by field, and dropped the new list of lapses. A validator could not have restarted after
  the first lapse. Giving the store's existing crash tests traffic with holds found it at once.
- The simulator's first scenario had one paying processor, so 20,000 seeds missed a planted bug that let anyone accept a hold. It now has two.
- Chunks of holds were first left out of a scan's pace, so checkpoints took longer than an epoch.
