# 206: the guide's restore wrote an old key over the present one

Date: 2027-01-08. Commit: e0575b3. Status: current.

**Found by** a model that tested the operators' tools.

**How it showed.** A gateway lost only its folder, after a rotation. The restore put back the old key, and revoked tokens.

**Cause.** `tar -x` replaces files.

**Fix.** The guide restores only what is missing. A validator's restore fails if its folder is still there.

**Test.** `TestTheGuidesBackupsSurviveLinksAndSlips`.

**Cost.** A damaged file must be moved aside first.
