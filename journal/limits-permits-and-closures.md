# The log limits a theft, lets the authority clean up, and closes accounts

Date: 2027-01-09. Commit: 1f5e9bd. Status: current.

**Problem.** A model that tried the ledger as a new scheme would found no wrong balance, and still would not trust it with money. One call moved a whole
settlement account, and one token issued 9×10¹⁸. An earlier hold paid out of an embargoed account of a suspended processor, and nobody could stop it. A suspended
member could not hand its money to the authority, a frozen account could not return a fraud, and no account could be closed.
All of the rules below belong to protocol 6. [The guide](../docs/operate/scheme.md#limiting-a-theft) and [the formats](../docs/reference/formats.md#controls) state them.

## Limits

They are a field of their own in an amendment, and not a part of `Quota`. A quota waits for the next epoch, and its bytes are in genesis. A limit is in force at once, as a suspension is.

| Question | Choice | Why not the other |
|---|---|---|
| A calendar day, or the last 24 hours? | A day of UTC | A sliding window needs many counters in each book. The price is that a thief at midnight gets two days' outflow |
| Count while no limit is set? | No | Every transfer would ask for the day, and every book would change its bytes |
| Does a refused hold give its allowance back? | No | The hold would have to remember its day, and whether it was counted |
| Do transfers inside a processor count? | For the largest payment, and not for the outflow | They take nothing out of the processor |

A draft's clock already remembered between which times its answers hold. Asking it for the day narrows that to the day, so work that was done ahead is taken back if a header falls after midnight.
The model test guesses a time for each bundle, and keeps the work whenever the state says that it may.

## One payment out of a frozen account

| Design | Verdict |
|---|---|
| Exempt a transfer that has `returns` | Validators do not check what it names, so every transfer would be exempt |
| A chain that unfreezes, pays and freezes | It cannot serve an embargo, since a chain has one signer and the authority cannot debit another's account |
| A flag on the transfer | Likewise. It would also have to pass through each way of paying, and ISO 20022 has no place for it |
| **A permit, which the freezer logs and the transfer uses up** | Chosen. It serves both freezers, and transfers keep their bytes |

The authority's refusal of a hold is the first entry of a bundle that concerns two other processors. A bundle's steps had room for one book, and now have two.
A refusal that only made the hold lapse would have spared that, but both parties would have been told that its time had run out.

## A closed account is a balance of −1

| Where the bit is | Cost |
|---|---|
| A list in the book, as for freezes | A checkpoint's manifest would grow by 4 bytes for each closure, for ever |
| A bitmap beside the balances | 19 MB, two more cache misses for each transfer, and a new kind of chunk in checkpoints, bookmarks and the mirror |
| **In the balance, which is 0 when it closes** | Chosen. A transfer loads it anyway, and undo, checkpoints, bookmarks and the mirror carry it as a change of −1 |

The risk is that an overdraft of one unit passes for a closure. Each book counts its closed accounts, and the full check compares. `Logged.Changes` still gives only money, so no program that adds up a feed sees the mark.
Two tests of the audit caught my first version, which took −1 for zero wherever it stood. Packed chunks now compare balances as signed numbers, or one closed account would have widened its group to 64 bits.

## Old programs

537f0ad cannot decode a bundle with a new kind. So until protocol 6 is in force, a validator treats such a batch as that release does: it neither keeps it nor votes for it.
An outcome of `invalid` alone would not have done, since a quorum of new programs could then seal a block that old ones cannot read.

## Room for holds

Sixty default quotas allowed 15.7 million open holds. The network now has room for 2^20: half in shares, in proportion to the quotas, and half in common. Equal shares of the whole would have given the busiest processor 17,000,
and it needs 168,000 in a burst. A processor's room is worked out once for each bundle, so a hold costs no more. Two processors that fill their quotas take the whole common half, and leave each other one its share of 8,600.

I took 240 bytes for a hold, and was wrong. With holds coming and going, each in its own group of positions and with its own two accounts, a full table took 695 MiB, since ended holds stayed until they were two thirds of the list.
It is now also compacted when it is a quarter longer than the room, and takes 257 MiB. A checkpoint can pin one older list, of about 80 MiB. A book's first 39,000 new accounts also grew its balances by a quarter, or 300 MB in all; they now grow by a 64th.

With every default quota full, that adds up to 1,284 MiB of balances, 337 MiB of holds, 63 MiB of tables and 192 MiB for traffic, or 1,876 MiB. That is a sum, and no whole validator had been measured in that state. *One [has been since](a-preset-for-instant-payments.md).*

## Cost

The target was under 5% of a transfer's cost. These are nanoseconds for executing one entry between random accounts out of 150 million, at e9bd6a0 and 1f5e9bd.
Each is the fifth percentile of 4,000 bundles of 500. The machine was busy, so the table has the best, the median and the worst of seven alternating runs. One run with limits stopped at its own check, and is left out.

| | Before | With no limits | With both limits set |
|---|---|---|---|
| A transfer | 143, 156, 171 | 150, 155, 224 | 151, 179, 249 |
| A hold | 163, 180, 197 | 192, 204, 275 | 202, 216, 241 |

Going by the best runs, a transfer costs 8 ns more. That is 2% of the 390 ns or more that `BenchmarkPayment` gave for a validator's whole work on one, and over 5% of execution alone. The other runs are too noisy to confirm it.
A hold costs 30 to 40 ns more, out of 830 with its acceptance, mostly since it must now load the payee's balance to see whether that account is closed.

## Tests

`TestControlsAgainstAModel` runs the rules beside a plain model, under each protocol. The random traffic of the tests of checkpoints, bookmarks, mirrors, receipts and audits now has closures, permits and the authority's refusals.
The simulator's own traffic has none of them, nor has the load of the two independent judges.
