# 1508: root's lock shut out the owner of a token file

Date: 2027-01-10. Commit: 140bb2d9. Status: current.

**Found by** a model that tested the operator's tools. 5151f1b8 has it too. Once root had added a token to another user's file, that user's `token revoke` failed with `permission denied`.

**Cause.** The lock beside the file stays, and only its maker could open it.

**Fix.** Each edit gives the lock the file's owner and group, and opens it to those who may write the file. A lock that anyone could read would let any user hold up a revocation.

**Test.** `TestTheLockIsOpenToJustThoseWhoMayWriteTheFile` fails without the fix.

**Cost.** None.

**What is left.** If root makes the file, and then gives only that to another user, the lock stays root's until root's next edit. The error names it.
