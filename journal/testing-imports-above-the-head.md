# Testing imports above the head

Date: 2027-01-09. Commit: 801873f. Status: current.

A model that had not written them tested [the import above the head](importing-above-the-head.md), `--trust-sources` and sightings.

## Mended

- **A pruned source of a second log was passed over in silence.** It lacked the block at which the logs part, so its blocks only failed to follow the head. The import took all of the other log, even one
  that an unsaved order had given up, and exited with 0. It now stops at the pruned source's first block, and names both. The blocks below that are kept, and may be of either log.
- **Sightings believed blocks that a restart order had given up,** in a log founded before protocol 6. It took over a third of the peers, of which an honest one may not have heard of the order, and no hashes for those heights.
  The validator kept those blocks, and stopped with "two logs differ". Such a header now counts for nothing.

## What held

| Trial | Count | Result |
|---|---|---|
| Power loss before each write of an import across an order, into an empty folder, one with a Floor, and one with a hole | 1,385 | Each loaded and went on. None kept its Floor with a later block |
| One bit flipped in each byte of a block, under protocols 3 to 6 and in an order's first, beside a true source | 8,525 that decoded | The true bytes were stored |
| A second log that parts below the order's block, also with `--trust-sources` | 2 | No block was taken |
| Real imports that were killed, from a running validator's folder or a copy, with four validators under load | 128 in four runs | Each could be run again |
| All disks lost under load, then imports from copies, and an order | 3 runs of about 76,000 transfers | Nobody voted before the order. The log had each answer once, and the copies were unchanged |
| An export beyond a saved second order, into a level validator and an empty one, with `--trust-sources` | 2 runs | Both stopped at the order's block, failed and named the export. The fleet went on |

Two of the four runs failed by slips in the script: it waited for answers during the stall, and gave `anchor` a wrong flag.

`TestAFleetThatHasLostEveryDiskComesBackFromOneExport` founds 100 accounts, so every transfer of its load is `unknown_account`, and no money moves. The first three runs above had the same fault.
With 200 accounts, the fourth posted all its 76,220 transfers, and a copy of that test posted all its 13,520. The test itself is unchanged.

`TestTheDisksOfTwelveRemovedValidatorsRefillTheOtherFour` is as strict as before. Its empty validator now gets a pruned folder, since a whole one is meant to succeed, and the assertion is the same.

## Not tried

Extending from shares alone, replaced keys or expired anchors with real processes, `--trust-sources` on a real old build's log, and large logs.
