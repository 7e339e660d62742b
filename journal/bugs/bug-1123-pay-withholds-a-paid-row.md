# 1123: `pay` withheld a row that was paid, and the cure paid it twice

Date: 2027-01-10. Commit: 5151f1b8. Status: current.

**Found by** a model that tested the fix of [bug 807](bug-807-restart-order-pays-a-rejected-key.md), which caused it.

**How it showed.** A rejected row of a pain.001 got a new `InstrId`, and was paid by a run that died before it saved its results. The order kept that payment. The next run called the row `withheld`, and the guide's new `EndToEndId` paid it again.

**Cause.** Results show only a part of a row's identifiers, so the corrected row passed for the rejected one. `pay` believed its results, and never asked the log.

**Fix.** It asks the log about each row that it would withhold: with `only_logged`, or by a look-up of the key. A row that is logged gets the log's result. If the gateway cannot tell, nothing is submitted.
So `withheld` says that the row is not paid, and a later `posted` in the results no longer has to cancel a refusal. That rule had let one file's payment hide another's rejection.

**Also considered.** A digest of all identifiers in the results would tell such rows apart. It needs a tenth column, which programs that read the results may refuse, and the results of 5151f1b8 lack it.

**Second fix.** A later file's row that only looked the same was still withheld. The digest now goes in a file beside the results, under the rejection's position, which no other entry ever has.
So that file need not follow the results when they are renamed. A line that is missing or damaged only brings the old rule back. `TestOnlyTheVeryRowThatWasTurnedDownIsWithheld` failed without it.
Putting the digest in the empty `key` cell was weighed, but a program could look it up as a key, and conclude that the row was never logged.

**What remains.** That old rule, for results of 5151f1b8, and for a conflict or a gateway's own rejection, which have no position. A token that may not read cannot ask about a CSV's keys.

**Test.** `TestNoRowThatTheLogHasIsWithheld` failed without the fix.

**Cost.** After an order, one look-up for each row of a CSV that was turned down, 64 at a time, or one request for each 1,000 rows of a pain.001.

**Expected to fail.** `TestALaterFilesRowIsPaidThoughOneLikeItWasTurnedDown` shows a later file's row that is withheld for results of 5151f1b8.
