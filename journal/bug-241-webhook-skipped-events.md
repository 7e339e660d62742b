# A webhook skipped events in silence

Date: 2027-01-08. Commit: e0575b3. Status: current.

**Found** by a model that tested the connectors. An `after` that was too high could not be corrected. A folder that was copied from a standby brought another receiver's cursor.

**Cause.** The cursor did not say under which settings it had got where it was.

**Fix.** It notes every stretch that `after` has passed over, digests of its receiver's URL and secrets, and its folder's inode. In a copied folder, the URL and a secret must both be the same.

**What failed.** The first fix took `after = 0` for no setting, remembered only the last stretch, and took two receivers that share a secret for one.

**What remains.** A snapshot of a volume keeps its inodes. With the same secret and another URL it is, byte for byte, a gateway whose receiver has moved, which must keep its cursor. A cursor of e0575b3 has no notes. It goes back to `after` if it has never sent an event, and is otherwise taken as it is.

**Tests.** `TestACursorPassesOnlyWhatItsOwnReceiverHasOrWasSpared` and `TestACursorInACopiedFolderHoldsOnlyForTheVerySameReceiver`. Each was seen to fail with its part of the fix taken out.

**Cost.** Changing the URL and every secret at once repeats the events. So does changing either while moving the folder. A file that has `after = 0` after a higher one now gets the events that were passed over.
