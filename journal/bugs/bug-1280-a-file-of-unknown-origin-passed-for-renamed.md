# 1280: a directory of unknown origin passed for one that was renamed into place

Date: 2027-01-10. Commit: f5e8dba1. Status: current.

**Found by** a model that tested the fix of [1161](bug-1161-half-a-directory-behind-a-link.md). The directory's folder was made anew, or its link was pointed at a file that was then written. The copy stalled, and a payment got a final `AC01`.

**Cause.** That of [1081](bug-1081-renames-and-copies-of-a-directory-were-confused.md), [1142](bug-1142-a-new-link-passed-for-a-copied-directory.md) and 1161 too. A new file counted as whole unless it was seen to be created, so each way of not seeing that was a bug.

**Fix.** A text may lack a bank only with a proof that it was finished first. There are two, and any later write ends them:

- The last that was seen to happen to the file's own name is a rename to it, and no event has been lost.
- The file is another than before, and a link on the way to it was made after its last change, by the clock of one file system. A tie proves nothing, except for the link `..data`, which Kubernetes makes only to finished files.

A watch that is missing, late or blind gives no proof, and the gateway goes by the last sound text.

**What else was weighed.** A folder's rename is no proof, since it may have been empty, and a change of its mode moves the same timestamp. A file's ctime after its mtime is none, for that reason too.

**Cost.** Some sound replacements can no longer take a bank out: a folder that is swapped or new within the last second, a link within a clock's tick of its file or on another file system, a rename from another machine, and any on a system but Linux.
The gateway logs that, and a rename or a restart ends it. Adding or moving a bank works as before.

**Since then,** [the order of events counts too](bug-1340-a-finished-directory-was-never-taken-up.md).

**What is left.** A file that is renamed or linked while it is still being written is taken at the operator's word.

**Tests.** `TestOnlyATextThatWasFinishedAndThenPutInPlaceIsWhole` draws sequences of fifteen ways to replace a file, with readings between any two steps. `TestARenameProvesNothingOnceEventsAreLost` fills the kernel's queue.

CI then found that a file which was made anew within the same tick as Kubernetes' link passed for whole. A file that was seen to be touched now gets no such benefit.
