# 805: a survivor that returned after an order put aside the only copy of kept blocks

Date: 2027-01-10. Commit: 5151f1b8. Status: current.

**Found by** a model that tested agreement.

**How it showed.** The only archive had a few blocks that an order had given up, so it moved its whole log to `given-up-1`. No audit passed, and no gateway could learn the log.

**Cause.** `GiveUp` knew only all or nothing.

**Fix.** If the validator has the very header that the order names, the store is cut back to it, in `internal/runtime/store/cut.go`. Later segments and checkpoints move aside, and the kept blocks of a mixed segment are copied first.
Volumes that reach the header are set aside, so that no share serves a lost block. Profiles of accounts that lost blocks opened are emptied once a state says how many accounts there are.
If no checkpoint is left, the start does not replay from genesis, which could take an archive weeks. It restores a peer's checkpoint above the blocks that it has.

A survivor that is too old to wait for a seal under the order used to be sent to an empty folder. It now cuts its log by its anchors, as `TestASurvivorThatComesVeryLateKeepsItsEarlierBlocks` shows.

**What else was considered.** Importing `given-up-1` after rejoining needs the room twice, and takes no share or profile.

**Tests.** `TestPowerLossAtEveryWriteOfCuttingALogBack`, and `TestAnOrderActsOnceAndLosesOnlyWhatItNames`, which fails without it.

**Cost.** The cut needs room for one segment.

**A log that had parted below that header** is still put aside whole, since nothing at the start says where it parted. Its earlier blocks were then served by nobody until they were imported.
Backfill now looks in each folder `given-up-N` before it asks a peer, and takes a block only if the one above names it. That needs room for those blocks twice, as fetching them did. Shares and profiles are not taken.
`TestAnArchiveWhoseLogPartedFromAnOrdersServesTheBlocksThatBothHave` was expected to fail, and passes.
At first it failed now and then. A request for eight blocks was refused whole if the peers had pruned its first, and was split only after a minute. Where the folder has blocks, they are now asked for one by one. That run also showed [1302](bug-1302-pruning-on-the-word-of-another-log.md).
