# 205: the guide's backups kept only links

Date: 2027-01-08. Commit: e0575b3. Status: current.

**Found by** a model that followed the guides.

**How it showed.** Keys and folders were symbolic links. Both backups succeeded, and held no key.

**Cause.** `tar` and `rsync` copy a link unless told to follow it.

**Fix.** The guide follows links. It also gives an archive its name only once it is whole, and keeps the one before: a backup that ran after a key was lost wrote over the last copy.

**Test.** `TestTheGuidesBackupsSurviveLinksAndSlips` runs the commands of the guide.

**Cost.** Earlier archives gather until the operator deletes them.
