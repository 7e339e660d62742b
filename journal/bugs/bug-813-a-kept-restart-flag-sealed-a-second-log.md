# 813: a `--restart` that was left on sealed a second log

Date: 2027-01-10. Commit: 5151f1b8. Status: current.

**Found by** a model that tested other testers' leads.

**How it showed.** After an order, three validators of four were restored from earlier backups, marked, and started with the flag that "may stay". They began the order again, and a payment with a receipt was gone.

**Cause.** Only the order's `.used` file said that it had been begun. No earlier backup has that file, and its absence was believed.

**Fix.** `openFolder` now judges the folder for a start, an import and `mark-restored` alike. A doubt leaves a stamp that no file can match, so it lasts until the next start.
That start believes a missing mark only if the trail is there and nothing was doubted. Otherwise it sets the mark of any order that it is given. That mark now lies beside the trail, so the two are lost together. The guide's step 2 is a start without the new order, so its step 5 still begins it, however late or often it is taken.

**What else was considered.**

| Option | Verdict |
|---|---|
| An order may be begun only shortly after its date | A restoration seconds later passes, and a slow operator does not |
| Only on a folder that was marked before the order's date | It compares two machines' clocks, shuts out a late operator for good, and misses a backup that was taken between steps 2 and 5 |
| The folder notes the flag with which it arrived | Wiping the folder would forget that. The mark outside it does not |

**Tests.** `TestAnOrderActsOnceAndLosesOnlyWhatItNames` draws each disk's age, its mark, the loss of its machine and crashes during step 5. It fails without the fix.

**Cost.** An operator who skips step 2, or replaces the program between steps 1 and 5 on a restored folder, must delete the mark that the log names.

An old order that was added after a start without it still began again. [1362](bug-1362-an-old-order-was-begun-again.md) mends that with the second option above, so a late operator no longer begins an order unaided.
