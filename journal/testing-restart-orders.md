# Restart orders on real processes

Date: 2027-01-09. Commit: 3a9ce34. Status: current.

A model that tested restart orders followed [the guide](../docs/operate/recovery.md#restarting-the-log) with fleets of 4, 7 and 8, under about 160 transfers a second.
It recorded every answer, and afterwards submitted every key again. An answer from a kept block had to be unchanged, an audit had to have each key once at the position given, and the gateways' balances had to be the audit's.

## What it found

| Finding | Cause | Now |
|---|---|---|
| Every audit panicked at an order by which a processor joined | The hashes that it works out ahead lacked the joiner's book | The order's block is replayed without them |
| An audit that ended inside the order's block left out its suspensions | It counted only amendments that entries had logged | It counts the order's too |
| `verify` called a kept payment's receipt invalid and given up | The receipt had been issued again under a block that was then lost | Go, the console and TypeScript judge it by its own header |
| A validator that had voted under an order began it again on an empty disk, with a journal that claimed to be whole | Only a start with `--restart` left the mark, and survivors rejoin without the flag | The first vote under an order leaves it |
| Two files from one proposal split the fleet, and the error's advice could not help | An order's hash covers its approvals | The error names both, and the guide has a cure, which was tried |
| The guide counted on exports | `node import` takes no block above a validator's last | [It now does](importing-above-the-head.md) |
| A reader that resumes after a lost position skips new events unseen | Positions are used again, and a cursor is only a position | The guide has readers set it back. **No gateway can detect the slip** |
| A validator with a second log that is shorter than the order's exits, and is not put aside | Only hashes can tell that log from a backup | The guide has its folder moved aside |

A survivor with a later block is shunned for 30 s by the validators of the order, so it rejoins only after that.

## What held

- 41 orders in six runs of repeated disasters, with epochs of 1 s, pending amendments, open holds, empty disks and a gateway with a horizon. Some were replaced before they sealed, and nine added a processor.
- 34 kills at renames, syncs and new folders of a start with `--restart`, and 52 while a log was put aside. `strace` counts those calls for each thread, so some may have been missed. The fleet was also killed 22 times around an order's first block.
- Ledgers of protocols 3, 4 and 5 that 537f0ad had run; a second log that was accepted, and one that was given up; a paused survivor; two re-keyed survivors whose log was kept.
- Orders that removed half of the fleet, suspended or re-keyed a processor, and followed a lost rotation.
- Backups whose profiles, hashes or checkpoints were newer than their logs.
- Consoles, following and resumed audits, joined stretches, `anchor --headers`, a repeated ISO 20022 payment, and imports from a log that was given up.
- Ten wrong, damaged or missing order files were refused. One in UTF-16 was taken, and so was one that had only its amendments.

## Not tried

Lying validators, coded history, survivors that had dropped blocks, several committees, an expired trust period, programs of 537f0ad beside a restarted log, and TypeScript beyond its vectors.
