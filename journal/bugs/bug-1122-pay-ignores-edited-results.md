# 1122: `pay` took results that it could not read for none

Date: 2027-01-10. Commit: 5151f1b8. Status: current.

**Found by** a model that tested the fix of [bug 807](bug-807-restart-order-pays-a-rejected-key.md).

**How it showed.** A clerk had added a cell to the results, or saved them with semicolons. After a restart order, `pay` sent the rejected row again, and its bill was paid twice. So it did if the row's reference had been changed under the same key.

**Cause.** The reader ended without an error at the first line that it could not parse. A row was recognised by all of its cells, also if it had a key.

**Fix.** On a log that has been restarted, `pay` submits nothing if any line of the results is not as it writes them. That includes a key or an account that a spreadsheet has changed.
A row that has a key is recognised by that alone, unless its result was `conflict`.

**Test.** `TestNoEditHidesThatARowWasTurnedDown` failed without the fix.

**Cost.** After an order, edited results must be put back or moved aside.
