# 483: a restored key was not synced

Date: 2027-01-09. Commit: 2e56cfb. Status: current.

**How it showed.** A model that tested storage found it. Power failed after a restore by the guide, and the key, the configuration and genesis were empty.

**Cause.** `tar` does not sync, and `mark-restored` syncs only the data folder.

**Fix.** Both restores in `docs/backups.md` run `sync`.

**Test.** None in the tree fails without it.

**Cost.** A restore waits for the disks.
