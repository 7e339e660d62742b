# 812: a copied folder was `complete` without reading its tomes

Date: 2027-01-10. Commit: 5151f1b8. Status: current.

**Found by** a model that tested coded history.

**How it showed.** A third of a tome arrived as zeros. The start logged `it is a copy`, and then said `complete` and claimed those shares.

**Cause.** Only `mark-restored` doubted the tomes, and a folder without trusted votes was not judged at all.

**Fix.** One function judges the folder for every command, as for [813](bug-813-a-kept-restart-flag-sealed-a-second-log.md). Any doubt takes the marks of the tomes.

**Test.** `TestEveryCommandJudgesAFolderAlike` fails without it.

**Cost.** A folder that is moved to a new disk reads and binds all its tomes again, once.
