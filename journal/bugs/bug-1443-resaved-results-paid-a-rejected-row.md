# 1443: results that a spreadsheet had saved let `pay` pay a rejected row

Date: 2027-01-10. Commit: afa3d460. Status: current.

**Found by** a model that tested the operators' tools. After a restart order, `pay` paid a rejected row of a pain.001 without UETRs. A spreadsheet had turned its `EndToEndId` from `000123` into `123` in the results, or somebody had added a note to it.

**Cause.** Such a row was recognised only by those cells, and a rejection that fitted no row was passed over.

**Fix.** [The file of identities](bug-1123-pay-withholds-a-paid-row.md) now counts by itself, whatever the results say, and has the rejections without a position too. No spreadsheet has a reason to open it.

**Also considered.** Refusing to run if a rejection has the line and the amount of a row that it does not fit. That would stop next month's payroll, and each row that has been given a new `EndToEndId` as the guide says.

**What is left.** Results of 5151f1b8 have no such file, and a `conflict` is not in it, since its identifiers are another payment's.

**Test.** `TestNoEditOfTheResultsHidesThatARowWithoutAKeyWasRejected` failed without the fix.

**Cost.** None.

**Expected to fail.** `TestNoEditOfOldResultsHidesThatARowWithoutAKeyWasRejected` shows the row that is paid for results of 5151f1b8.
