# 838: a directory that was half written was taken up

Date: 2027-01-10. Commit: 5151f1b8. Status: current.

**Found by** a model that tested its hunches on real processes. A copy in place stalled at the end of a row, and a payment to a later bank got a final `AC01`.

**Cause.** A change counted once two readings agreed, which a stall of two seconds gives.

**Fix.** A text that was [written under the file's name](bug-1081-renames-and-copies-of-a-directory-were-confused.md) counts only if it lists every bank that the last one did. Otherwise it is faulty, and the log says to rename it. A renamed file is taken as before.

**What else was weighed.** Waiting longer only moves the stall that is needed, and a full disk leaves half a file for good.

**What is left.** Half a file that a gateway finds when it starts cannot be told from a whole one, [once its writer has gone](bug-1081-renames-and-copies-of-a-directory-were-confused.md).

**Test.** `TestADirectoryThatIsHalfWrittenIsNotTakenUp` cuts the file at every byte.

**Cost.** Taking a bank out needs a rename or a restart.
