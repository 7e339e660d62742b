# 1081: two renames of a directory passed for a write in place, and a new copy for a rename

Date: 2027-01-10. Commit: 5151f1b8. Status: current.

**Found by** a model that tested the first fix of [838](bug-838-half-a-directory-was-taken-up.md), as 1081 and 1082. A file that was renamed twice in a second was refused for ever. A stalled copy into a new file was taken up.

**Cause.** That fix compared inodes. A free inode's number is used again at once, and a new file has a new one however it was made.

**Fix.** The gateway keeps the last file open, so its inode stays taken. A watch on the folder says whether a new file was created under the name, or renamed to it.

**What else was weighed.** A rename leaves ctime after mtime, but not within one tick of the kernel's clock. A lease shows an open writer, but only to the file's owner.

**Since then,** [only a proof counts](bug-1280-a-file-of-unknown-origin-passed-for-renamed.md), so a new file on a shared volume no longer passes for renamed. And [each reading judges afresh](bug-1340-a-finished-directory-was-never-taken-up.md).

**Test.** `TestADirectoryThatIsHalfWrittenIsNotTakenUp`.

**Cost.** Two descriptors.

**A start on half a file** gave final `AC01`s, and would have paid a head office in place of a branch that had no row yet. A gateway now asks for a lease, which the kernel refuses while the file is open for writing.
One that cannot ask takes a file of the last minute for unfinished. Until then, a payment that lacks a row stays `PDNG` and spends no identifier, and no hold is refused for want of the payee's row.
`TestAGatewayThatStartsOnHalfADirectoryRejectsNoPaymentForIt` and `TestATextIsUnfinishedForAsLongAsItsWriterHasItOpen` show that. It costs such a gateway a minute of `PDNG` for banks that are truly unlisted.

A model that tested this wrote the file row by row with `>>`, so that nobody had it open in between, and got `AC01`s again. Any unproved file of the last 3 s is now unfinished, and a message that needs a row waits for that.
`TestATextThatGrowsRowByRowIsUnfinishedUntilItHasSettled` shows it. A script that pauses for longer between rows passes for one that has ended.

**What no fix can tell.** A copy that has died at the end of a row leaves just the file that an operator writes to take banks out, and a restart is the documented way to have that believed. So it is still taken as whole at a start.
So is a stalled copy on another machine, and one of another user's that has stalled for over a minute. Comparing with the last run's directory would break that way of taking a bank out.

**Expected to fail.** `TestAGatewayThatStartsOnACopyThatHasDiedRejectsNoPaymentForIt` shows the `AC01`.
