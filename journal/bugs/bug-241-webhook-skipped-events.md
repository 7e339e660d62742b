# A webhook skipped events in silence

Date: 2027-01-08. Commit: e0575b3. Status: superseded by [a cursor is its receiver's](../a-cursor-is-its-receivers.md).

**Found** by a model that tested the connectors. An `after` that was too high could not be corrected. A folder that was copied from a standby brought another receiver's cursor.

**Cause.** The cursor did not say under which settings it had got where it was.

**Fix.** It notes every stretch that `after` has passed over, digests of its receiver's URL and secrets, and its folder's inode. In a copied folder, the URL and a secret must both be the same.

**What failed.** The first fix took `after = 0` for no setting, remembered only the last stretch, and took two receivers that share a secret for one.

**Snapshots** keep their inodes, so the cursor also notes the machine's name and the folder's path. A whole machine that is cloned, keeps its name and its secret, and gets another URL is, in every input, a gateway whose receiver has moved. The guide promises that one its cursor.

**A cursor of e0575b3** has no notes. If there is an `after`, it goes back to its last message, which repeats nothing, and notes that `after` for a later correction.
It goes back no further than the horizon. At first one that had never sent anything did, which stopped sound webhooks at the upgrade.
One case has no fix: the log passed a wrong `after`, events were sent, and `after` was corrected, all before the upgrade. Both files are then byte for byte those of a sound webhook. Deleting the cursor sends the events.

**Tests.** `TestACursorPassesOnlyWhatItsOwnReceiverHasOrWasSpared`, `TestACursorInACopiedFolderHoldsOnlyForTheVerySameReceiver`, `TestACursorInASnapshotHoldsOnlyForTheVerySameReceiver` and `TestACursorWithoutNotesPassesNothingThatWasNeverSent`. Each was seen to fail with its part of the fix taken out.

**Cost.** Changing the URL and every secret at once repeats the events. So does changing either while moving the folder, or renaming its machine. A file that has `after = 0` after a higher one now gets the events that were passed over.

`TestAnAfterThatWasCorrectedBeforeAnUpgradeSkipsNothing` is expected to fail. It shows the corrected `after`.

`TestACursorOnAnExactCloneHoldsOnlyForTheVerySameReceiver` is expected to fail. It shows the clone.
