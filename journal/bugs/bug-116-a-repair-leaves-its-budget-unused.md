# 116: a repair left most of its budget unused

Date: 2027-01-10. Commit: da21acf9. Status: current.

This is one part of [the repair of a large state](bug-116-a-large-state-on-one-machine.md). The others are [one late volume](bug-116-one-late-volume.md) and [the menders](bug-116-menders-saved-nothing.md).

**How it showed.** A model that tested crowded machines wiped one of 84 validators, whose two cores were 36% idle. It repaired 18 MB a second, with 29 to 35% of [its budget](../one-budget.md).

**Cause.**

- A repair was paced at 64 MiB a second for each spare thread. A thread repairs about 180 MB, and its slices are charged to the budget as well.
- The budget was split equally among jobs that had had any work lately, and what one left was lost.
- A keeper's slice was charged by the clock, with its waits for the disk and for a core. Its messages were charged for the time that they gave to the loop.

**Fix.** A repair is paced at 128 MiB for each thread, up to 64 MiB in all. A job gets what the others leave, and no less than an equal part. A keeper pays for processor time only.
The least budget now buys several times as much, so a repair slows with the lateness of new blocks, down to 4 MiB a second.

**Cost.** Twenty-eight real validators shared four cores at 50,000 transfers a second, with their folders in memory. Seven were wiped, and each repaired 173 MB. Old and new alternated. The new had no slowing by lateness yet.

| | Before | After |
|---|---|---|
| The last is `complete`, s | 16.0, 17.1, 17.0, 16.1, 19.8 | 10.9, 10.5, 11.5, 7.2 |
| The p99 during the repair, ms; it was about 180 before the wipe | 276, 247, 229, 287, 262 | 245, 292, 373, 221 |
| The median wait during it, ms | 134, 139, 141, 141, 145 | 146, 143, 166, 127 |
| With a busy loop on each core, one run: `complete`, s | 24.8 | 15.7; with the slowing, 14.9 |
| The p99 there, before the wipe and during the repair, ms | 232, 440 | 294, 563; with the slowing, 286, 511 |

A fifth new run had a p99 of 2.2 s, while a build shared its cores. No old run had such a neighbour, and that run is why the slowing was added.
So a repair takes over a third less time, and payers' p99 during it is about 20 ms longer in the mean, which is within the runs' spread. **No run had a real disk,** where more shares are now synced in a second.

**Tests.** `TestARepairEasesOffWhileBlocksComeLateButGoesOn` pins the slowing. `TestARepairUsesMostOfItsBudget` and `TestWhatOneJobLeavesGoesToTheOthers` fail without the fix. `TestASliceDoesNotPayForItsWaits` shows the third part, though not that the node's loop uses it.
