# Testing old blocks that are proved by hashes

Date: 2027-01-09. Commit: 7513d31. Status: current.

A model tested [the tree of hashes and `node import`](old-blocks-by-hashes.md), without reading that entry. Where the two differ on protocols before 6, this one holds.

| Found | How | Mended by | Test, which fails without that |
|---|---|---|---|
| One liar, or a doctored source, could add a block's `Order` or take it out, and the block was stored and served. No hash covers it, and votes that the next header names are not verified again | Reading | `CheckOrder` in the descent and the import | `TestABlockWithAFalseOrderFillsNoHole`, `TestAnImportTakesNoFalseOrder` |
| A gateway with a horizon waited for good if its doubling search asked for a block that nobody gave, although it needed only later ones | Real processes: not ready in 40 s, twice. Now in 0.8 s | The search stays above such a block | `TestAWriterResumesThoughAllButItsHorizonIsPruned` |
| Blocks below a lost one of protocol 3 never came | Known. On real processes with two lost stretches, a wiped validator lacked 52 blocks after 100 s, and its peers 14 to 22. Now 19 after six minutes, like two of its three peers | [Sightings](bugs/bug-107-blocks-below-a-lost-one.md) are back, only for headers before protocol 6 that no hash proves | `TestPeersLeadPastLostBlocksOfEarlierProtocols`, and the earlier test of retired keys |
| Nor could they be imported | Known. On real processes, the flag took 35 that an import without it had refused | `--trust-sources`. It is off by default, since a seal may be of another log | `TestOnlyATrustedSourceOfAnEarlierProtocolPassesLostBlocksBySeals` |
| Below many lost blocks, a sweep mostly found just the hole's lowest, since strides were bounded by the height and not by the hole | Real processes, then simulated: 107 minutes for 60 blocks below 740 lost ones. Now 30 | The bound | `TestBlocksBelowManyLostOnesComeSoon` |
| After each start, the blocks' scrub, and so `complete`, waited for the whole tree, which grows with the log's age. And the patrol began that check again before a long one had ended | Reading | Turns of 5 s, and the patrol waits | `TestALargeTreeHoldsUpNoBlocksAndIsCheckedToItsEnd` |

**What held, on real processes.** Six ledgers of four validators that 537f0ad made, of protocols 3, 4 and 5, were upgraded and switched under load. Then `header-hashes` was deleted, cut and made random after SIGKILL,
stretches of blocks were deleted, and a validator was wiped. Imports that were killed ended well when run again, and changed no source. In the three runs with one lost stretch, 6,614 payments had different positions,
332 sampled receipts were served, and all validators' exports were equal. A mixed fleet of protocol 5 refilled a wiped validator of either release.
After a restart order, a wiped validator was refilled across it, an import named the folder of the log that was given up, and that log's gateway exited although the blocks were gone.
Shares that 537f0ad made refilled 16 validators from twelve read-only disks, one of them damaged. Of 241,516 changed bytes in encoded blocks, none passed `Check` with the same header and votes.

**What remains.** Each probe of a lost block takes its eight tries, so blocks below lost ones take minutes. In a stall, or with too few holders, those that no hash proves need the import.
The check of a tree of years takes hours, and then begins again. An import whose state ends before a restart order cannot check that order's block: it refuses the true one, and would take one without its `Order`.

**Not tried.** Real loss of power, a tree of real size, and `tidewater-liar`.
