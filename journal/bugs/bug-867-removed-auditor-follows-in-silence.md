# 867: a following audit whose key was removed said nothing

Date: 2027-01-10. Commit: 5151f1b8. Status: current.

**Found by** a model that ran a scheme for a week by the manual alone.

**How it showed.** The operators replaced an auditor. Its `audit --follow` could read no more, and wrote no line. Interrupted, it called the log correct.

**Cause.** A follower turned every failure to reach validators into another survey, and dropped the reason.

**Fix.** It writes the reason to standard error once for each `--patience`, and its report warns that the log may go further. It keeps trying, since a refused connection does not prove that the key is gone.

**Test.** `TestAFollowerThatNobodyAnswersSaysSoInEachPatience` failed without the fix.

**Cost.** None.
