# 1081: two renames of a directory passed for a write in place, and a new copy for a rename

Date: 2027-01-10. Commit: 5151f1b8. Status: current.

**Found by** a model that tested the first fix of [838](bug-838-half-a-directory-was-taken-up.md), as 1081 and 1082. A file that was renamed twice in a second was refused for ever. A stalled copy into a new file was taken up.

**Cause.** That fix compared inodes. A free inode's number is used again at once, and a new file has a new one however it was made.

**Fix.** The gateway keeps the last file open, so its inode stays taken. A watch on the folder says whether a new file was created under the name, or renamed to it.

**What else was weighed.** A rename leaves ctime after mtime, but not within one tick of the kernel's clock. A lease shows an open writer, but only to the file's owner.

**Since then,** [only a proof counts](bug-1280-a-file-of-unknown-origin-passed-for-renamed.md), so a new file on a shared volume no longer passes for renamed.

**Test.** `TestADirectoryThatIsHalfWrittenIsNotTakenUp`.

**Cost.** Two descriptors.

**Expected to fail.** `TestAGatewayThatStartsOnHalfADirectoryRejectsNoPaymentForIt` shows a gateway that starts while its directory is half written, and gives a final `AC01`.
