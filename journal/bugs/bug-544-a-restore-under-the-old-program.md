# 544: a backup that had rejoined under e0575b3 was doubted at the next upgrade

Date: 2027-01-09. Commit: fc5dc35. Status: superseded by [old protocols only replay](../old-protocols-only-replay.md).

**Found by** a model that tested the operator's tools. After a whole stop, the log then stayed stopped.

**Cause.** That program leaves the backup's stamp as it is, so the folder still looked like a fresh copy.

**Fix.** A copied stamp does not count if such a program has voted since it was copied. The folder is then judged [by its births](bug-101-unmarked-backups.md), as one without a stamp is.

It is then stamped afresh. A model that tested the first fix had it doubted at the second start.

**Test.** Two cases of `TestAFolderWithoutAStampIsJudgedByItsBirth` fail without the fix.

**Cost.** None. A folder whose newest segment has votes for under three blocks is still doubted.
