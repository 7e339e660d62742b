# The scheme is in charge

Date: 2027-01-05. Commit: 734e4f4. Status: current.

**Problem.** Tried from outside, the ledger kept its own rules, but a scheme could not run on it. Nobody could stop a processor, and a lost key
stranded its accounts for ever. The authority could not freeze an account. A hold could last for centuries. After 65,536 holds to one silent payee, a
payer's hold to anyone else was `over_quota`, and on an idle network those holds came back up to 15.9 s late. Nothing showed a processor's total.

## Decisions

**A suspension and a new key are in force at once.** Other amendments wait for the next plan, which can be over a minute away, since they
change who sits where. These seat nobody, and a thief needs less than a minute. They also give a simpler rule to whoever replays the log: it is
the position that counts, and not the epoch.

| How a suspension acts | Why not |
|---|---|
| Skip the processor's bundles | Its entries would be pending for ever, and it could not refuse the holds that it will never accept |
| Shut it out of the network | It could not read its own statements, just when it most needs them |
| **Give its payments the outcome `suspended`** | Chosen. Every key gets a final answer |

Holds that it placed before can still be accepted, as on a frozen account: the payee may have acted on them.

**A new key starts a generation that has no writer.** Replacing the long-term key alone would leave a thief's writer running until the owner came
to depose it. Clearing the writer's key is not enough either. Its bundles would be neither genuine nor spent, so a committee would blame a leader
that had ordered one a moment before. And the zero key is not nobody's: it has a small order, so by ZIP-215 anyone can sign for it. A swap already
has the right meaning, so the amendment does what a swap does.

**An embargo is its own kind of entry, and its own list.** With one flag for both, the processor could undo the authority's freeze. It reaches the
processor among its credits, so its mirror stays complete. A proof of a balance says only that the account is frozen, and so kept its format.

**A payee may have as many of a payer's holds as remain free.** This is the dynamic threshold of Choudhury and Hahne, by which switches
share a buffer. With a quota of Q and 60 processors:

| Rule | One busy payee may have | Left by 1 silent payee | By 4, side by side |
|---|---|---|---|
| None | Q | 0 | 0 |
| Equal shares | Q/60 | 59 Q/60 | 56 Q/60 |
| A second quota, of Q/4 | Q/4 | 3 Q/4 | 0 |
| **As many as remain free** | Q/2 | Q/2 | Q/5 |

Equal shares are the only strict ones, but would hold a network's largest pair to 4,369 holds. The chosen rule has no setting. Its weakness is payees
that fall silent one after another, each of which takes half of the rest. A hold's longest life bounds how long that lasts.

**Totals are in the tips.** A mirror could have added up its own accounts, but the console would then need all 1.2 GB of balances. Two sums in each book cost a
plain transfer two additions and no byte, and a block 32 bytes for each processor. They are verified with the header, and they give validators an
invariant that is cheap enough for every block.

**A checkpoint has each hold twice**, in its payer's chunk and in its payee's. A processor may fetch only its own chunks, and the holds that it has to answer are
those that it most needs to list.

**Due holds make a header urgent.** They waited for the heartbeat, 4,096 at a time. In `TestHoldsLapseInTimeOnAnIdleNetwork` three blocks of them were
2.4 s late, and now take a round each. A processor that spaces its holds gains one header a round, as it would by any transfer.

## Invariants

`ledger/invariants.go` and `internal/protocol/chain/invariants.go` state them. Those that need no pass over the accounts are checked on every block that is
executed, and a validator that finds one broken stops, without a vote and without blaming the leader. Negative balances are caught for nothing: execution
already loaded each balance early, to overlap the misses of the cache, and now keeps their signs. The whole pass runs after a start from a bookmark, which trusts
the disk, and in an audit. Two of the simulator's planted bugs are now caught by the validator itself, before the referee sees a wrong answer.

A defect that breaks one stops every validator at the same block. That is the intent, since the other choice is to seal it.

## What went wrong

- The simulator's authority first made amendments while its other sender did too. One was void, its new validator was then started twice, and the referee
  reported a double vote.
- One test changed a batch after it had been executed, to see whether it was executed again. The new check of positions took that for damage, rightly.
