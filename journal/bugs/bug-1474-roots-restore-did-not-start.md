# 1474: a validator that root had restored did not start

Date: 2027-01-10. Commit: afa3d460. Status: current.

**Found by** a model that tested the operator's tools.

**How it showed.** Root typed the guide's restoration for a validator that runs as another user. The service then ended with `permission denied`.

**Cause.** `mark-restored` writes private files in `data_dir`, and they were root's. So does `import`.

**Fix.** When root runs either on a folder that is another user's, it ends by giving root's files there to that user. It follows no link, and leaves a file that has a second name.
A refusal would have been simpler, but root may try a backup with `mark-restored`, as the guide has long said.

**Left.** A part of `data_dir` that is a link to another disk is not reached, and a command that is killed gives nothing until it is run again. The start then fails with the same clear error, and `chown` mends it.
Both cases of `TestRootsCommandsLeaveEveryPartOfAFolderToItsOwner` are expected to fail. Two fixes were weighed, and not built. Following a link would let the owner have root give away any file.
Running as the owner would mend both cases, but the command could then not read a backup that is root's.

**Test.** `TestRootsCommandsLeaveAFolderToItsOwner`, which takes root. The finder's script now passes.

**Cost.** Not measured.
