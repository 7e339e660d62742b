# 1403: a typo in the directory kept payments to branches pending

Date: 2027-01-10. Commit: afa3d460. Status: current.

**Found by** a model that tested the clients. No release had it.

**How it showed.** Root added a bank to the file, and 20 s later another, with a typo. Payments to any branch without a row of its own then stayed `PDNG` until the file was mended.

**Cause.** The first text counted as unfinished for a minute, and only another reading of that same text could end that.

**Fix.** A file that has settled and is unusable, or cannot be read, ends the wait too (`gateway/directory.go`). The last sound text has all the banks of the last finished one, so its answers are no worse.
A gateway that has never had a finished text goes on waiting, since its banks may be only the first half.

**Cost.** None.

**Test.** `TestPaymentsWaitOnlyForADirectoryThatMayYetBeFinished` draws the edits, and fails without the fix.
