# 1142: a directory behind a new link passed for one that was written in place

Date: 2027-01-10. Commit: 5151f1b8. Status: current.

**Found by** a model that tested the fix of [1081](bug-1081-renames-and-copies-of-a-directory-were-confused.md). After the file's name was made a link, a renamed target that lacked a bank was refused.

**Cause.** The link's creation counted for every later target.

**Fix.** A creation counts only while the name is a regular file.

**Test.** `TestADirectoryThatIsHalfWrittenIsNotTakenUp`.

**Cost.** None.
