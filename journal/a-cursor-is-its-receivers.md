# A webhook's cursor is its receiver's

Date: 2027-01-09. Commit: 537f0ad. Status: current.

**Problem.** The guide promised that a new URL keeps its cursor, and also that no event is skipped. A receiver that has moved and another receiver on a clone of the machine look the same, so both cannot hold.
[Two](bugs/bug-241-webhook-skipped-events.md) [fixes](bugs/bug-651-webhook-lost-its-cursor-in-a-new-container.md) told them apart by the folder's inode, the machine's name and the kernel's boot ID. An exact clone still skipped events.

**Choice.** The first promise goes, since repeats are allowed and gaps are not. A cursor holds if its URL and one of its secrets are still in use, wherever it is. Nothing about the machine is read.
The file keeps its form, so a cursor that 537f0ad began goes on, and repeats nothing.

| Option | Why not |
|---|---|
| Name the file by a hash of the URL and `after`, with a setting `moved_from` | `after` already says what a moved receiver has. Raising it, which is the cure for a horizon, would need no new cursor either |
| Ignore the secrets | `localhost` is another receiver on each machine, and 537f0ad noticed that in a copy |
| Repeat every stored cursor once | With `batch = 1` that is about 300 events a second, for which new events would wait. Only the cursors that lack notes need it |
| Take a missing `after` for 0 | The guide allows taking it out. A receiver would then get events that it was spared on purpose, and may have booked in another way. Each start now warns of them |
| Let a receiver move the cursor by its answer | One faulty answer could then skip events |

**Cursors without notes** may hide a wrong `after`, so they begin again, once. So do those that 537f0ad marked as taken over. A horizon cuts that repeat short with a warning, since stopping there once halted sound webhooks.
537f0ad left no mark if the file had no `after`, so the changelog names that case.

**What no gateway can see** is a receiver that is replaced behind the same URL and secret, or restored from a backup. Each message names the event before it in `Tidewater-Previous`, so that the receiver can.
It is a header, so a message's body still depends only on its events.

**Tests.** `TestAnAfterThatWasCorrectedBeforeAnUpgradeSkipsNothing` and `TestACursorOnAnExactCloneHoldsOnlyForTheVerySameReceiver` were expected to fail, and pass. `TestAMessageNamesTheEventBeforeIt` and `TestAnAfterThatIsTakenOutIsNotForgottenInSilence` are new.

| Replaced | By |
|---|---|
| TestACursorInACopiedFolderHoldsOnlyForTheVerySameReceiver, TestACursorInASnapshotHoldsOnlyForTheVerySameReceiver | The clone's test, which holds every folder to a copy's rule |
| TestACursorWithoutNotesPassesNothingThatWasNeverSent | The corrected `after`'s test, and `TestOnlyARepeatPassesTheHorizon` |
| TestACursorFollowsItsReceiverInAContainerWithANewName, and two steps of `TestACursorPassesOnlyWhatItsOwnReceiverHasOrWasSpared` | They required the promise that has gone. The steps now replace a secret and move a receiver as the guide says |
