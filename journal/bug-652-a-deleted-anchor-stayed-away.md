# 652: a deleted anchor stayed away for up to an hour

Date: 2027-01-09. Commit: d79a3ef. Status: current.

**Found by** a model that emptied a running gateway's folder. Its other files came back, and `roster.json` did not. If `--roster-file` could not be written, the next start might have needed an anchor from the operator.

**Cause.** The file was written only when the trust had moved on from what had last been saved.

**Fix.** Every program that keeps an anchor looks for the file once in 10 s, and writes one that is gone.

**Test.** `TestAnAnchorThatIsDeletedIsWrittenAgain`, which failed without the fix.

**Cost.** None.
