# D1f: a validator took another network's pruned folder for its own

Date: 2027-01-06. Commit: d7805bf. Status: current.

**How it showed.** An independent tester of the operator's tools started a validator on the folder of another network's validator, which had pruned. It deleted that
folder's checkpoints, kept its blocks in place of the true ones, and said `complete`. An audit of it failed for good.

**Cause.** Another network's log was noticed only by replaying a block. Its checkpoints passed for damaged ones, block 1 was gone, and so nothing was replayed.

**Fix.** A folder that has loaded names its network in the file `network`, and is refused under another genesis before a block or a checkpoint is written. A header names only its roster,
so it cannot tell by itself. If the file is missing or damaged, a checkpoint tells, by its first amendment or else by the roster of its last block.

**Test.** `TestAnotherNetworksPrunedDiskIsRefusedAndStaysUsable`, also without the file, and without checkpoints.

**Cost.** One small file, written once. The format's version stays, since folders without it still load. A folder that was started once under a draft of genesis must now be made again.

**Not covered.** A pruned folder that has lost both that file and every checkpoint, and one into which single segments of another network were copied by hand.
An audit with `--validator` finds those, and wiping mends them.

**Tried by another.** On real processes, a pruned folder was given to a validator of another network with the file `network` intact, missing, empty, with a bit flipped and with bytes added,
and once with `--trust-journal`, each before and after an amendment. It was refused all 12 times, and each time its own validator then started on it and was complete. No checkpoint
changed, though opening the folder sometimes changed a segment of the write-ahead log. `node create` refused it too. Nothing was found.

A folder that `node create` has made, and that was never started, has no `network` file, and another network's validator takes it. That is harmless: `create` writes nothing of its network, so the folder is as good as that
validator's own backup from the day of founding. On real processes such a validator logged `journal_old`, rejoined and was complete.
