# 1161: a half-written directory was taken up behind a link

Date: 2027-01-10. Commit: 9560faa2. Status: current.

**Found by** a model that tested the fix of [1142](bug-1142-a-new-link-passed-for-a-copied-directory.md). A link's target was deleted and written anew, the copy stalled, and a payment got a final `AC01`.

**Cause.** Only the link's own name was watched.

**Fix.** The name that it leads to is watched too.

**Test.** The last case of `TestADirectoryThatIsHalfWrittenIsNotTakenUp` fails without it.

**Cost.** A second watch for each gateway that has a directory.
