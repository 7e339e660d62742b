# 852: one bad inode stopped a validator at every start

Date: 2027-01-10. Commit: 5151f1b8. Status: current.

**Found by** a model that tested coded history, with a flipped bit in an inode of ext4.

**How it showed.** The validator fetched a share again, could not rename the new file over the old name, and exited. So it went for the header hashes, indexes, the bookmark, manifests and marks.

**Cause.** Only chunks and profiles allowed for a name that can be neither replaced nor deleted, each in its own way.

**Fix.** All the store's files go through `internal/runtime/store/spares.go`. If a call fails and the name cannot even be looked at, the file takes `.spare` after its name, or an empty `.gone` file stands for its deletion.
So a stale mark does not come back when the fault passes. Profiles and header hashes also read the former file, which may be the only copy. Profiles keep the names that they had.
Outside the store, an old stamp that cannot be deleted stays, an order is noted in `roster_file` if `roster.json` cannot be replaced, and the sync of a copy passes over such a file.

**What was wrong on the way.** At first any rename from such a name counted as done. `TestEveryFailedCall` showed that a new segment, with a vote in it, could so be published to nowhere. Only a file that is put aside may now stay behind.

A failed write or sync of a file that can be reached still stops the validator.

**Test.** `TestNoFileWithABadInodeStopsTheStore` fails every call on each file in turn, and then on its spare. It fails without the fix.

**Cost.** One look-up in a map for each file that is opened, and one listing of each folder at its first use.
