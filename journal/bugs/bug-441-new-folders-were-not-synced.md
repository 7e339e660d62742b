# 441: a new folder's name was not synced

Date: 2027-01-09. Commit: 2e56cfb. Status: current.

**How it showed.** The test for 220 found it, in the system calls of `keygen`, `node create` and `audit --state`. No loss was shown on a real file system.

**Cause.** They synced their files and the folder that has them, but not the parents of the folders that they had made.

**Fix.** Keys, data folders, audits' states and checkpoints, webhooks' cursors and evidence get their folders from `durable.MkdirAll`.

**Test.** `TestWhatACommandWroteIsSyncedWhenItSucceeds`, which failed without the fix.

**Cost.** One sync for each new folder.
