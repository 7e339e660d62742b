# 1404: a writer's fifth standby was not waited for, and a second log was sealed

Date: 2027-01-10. Commit: afa3d460. Status: current.

**Found by** a model that tested the core. It was a hole in the fix of [1361](bug-1361-a-replaced-writer-consented.md).

**How it showed.** Five standbys ran beside each writer, and the last took over. The validators were set back, the writers and four standbys spoke, and a key that had been posted got 404.

**Cause.** A writer's word has four places, and it passed over any further standby in silence.

**Fix.** With more than four, one place stands for all: it has the exclusive or of their IDs. A validator finds by elimination whether some of the folders that it has heard make that up (`wire/company.go`).

| Other option | Why not |
|---|---|
| Such a writer never consents, as a first fix had it under the number 1448 | Every blackout would need operators where most processors run six gateways |
| A longer message | 5151f1b8 could not decode it, and the saved sighting would need another form too |

**Cost.** A group can be made up by accident: 1 in 16,384 with 17 folders heard, and half as often for each one fewer. A processor with over 16 standbys has no say, and neither has one whose writer restarts four times within 2.5 s among changing groups.

**Tests.** `TestAWritersWordWaitsForAnyNumberOfStandbys` fails without the fix. `TestStandbysAreAmongFoldersOnlyIfEachIs` draws folders and restarts.
