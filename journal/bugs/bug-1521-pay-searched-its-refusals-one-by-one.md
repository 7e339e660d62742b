# 1521: `pay` took quadratic time over refusals that have no position

Date: 2027-01-10. Commit: 140bb2d9. Status: current.

**Found by** a model that read the code. Another timed it.

**How it showed.** After a restart order, a file was paid whose rows all got `conflict`. Saving its results again, and starting any later file with the same `--results`, took four times as long for twice the rows.

**Cause.** In the `.ids` file, all such refusals since one order are in one list, which was searched from its start for each row.

**Fix.** The list is sorted when it is read, and searched by halves.

| Seconds, on one core | Before | After |
|---|---|---|
| Saving 200,000 such refusals again | 25.6 to 28.0 | 2.4 to 2.9 |
| Paying three rows after those | 24.2 to 26.3 | 1.5 to 1.7 |
| The same after 200,000 rejections with positions | 0.1 to 0.2 | 0.1 to 0.2 |
| Either, with 100 rows | Under 0.01 | Under 0.01 |

These are three runs of each, in turn, through `File.Save` and `File.Pay` with a gateway in memory. The rows had keys.

**Test.** `TestEachOfManyRefusalsWithoutAPositionIsKnownToBeRecent` fails if the list is not sorted. No test bounds the time.

**Cost.** None that could be measured.
