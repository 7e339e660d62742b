# 1520: an arrival that could not be read held back every later order

Date: 2027-01-10. Commit: 140bb2d9. Status: current.

**Found by** a model that read the fix of [1473](bug-1473-a-mark-missed-the-service.md). Another confirmed it in a test. It has not been shown with real processes.

**How it showed.** A validator was given a restart order while a file `arrived-…` was damaged or could not be read. It rightly waited for its operator. But it then did so for every later order too.
And if `roster_file` had just moved, and the file beside the former one could not be read, the next start began an order that might be older than the arrival.

**Cause.** Such a file counted as the largest date there is, and that date was saved with the order's mark. In the second case nothing was saved, and the former place was forgotten.

**Fix.** The file may have any date up to now, so the present is saved, also when its place is about to be forgotten. While any such file cannot be read, every order is still marked, and the validator logs why.
The note says that the mark was set in that state. So an operator can take it off, and one that was taken off before the file went bad does not count.

**Test.** All five cases of `TestAnArrivalThatCannotBeReadHoldsBackOnlyTheOrdersOfThatTime` fail without the fix.

**Cost.** The file may have a third word. No release has written that file.
