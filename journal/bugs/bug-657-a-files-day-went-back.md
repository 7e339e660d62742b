# 657: a file's day went back while it was being paid

Date: 2027-01-09. Commit: d79a3ef. Status: current.

**Found by** a model that tested the fix of [243](bug-243-sound-rows-get-dt01.md). A file for the next day was made at 23:53 without a zone, and paid at 00:01. 73 rows were posted, and 127 logged as expired.

**Cause.** The zone was guessed as the nearest to `CreDtTm` less the present time. That guess falls by a quarter of an hour as the file ages.

**Fix.** A pain.001's zone is not guessed. Its day has come if its `CreDtTm` or UTC shows so.

**Test.** `TestAFilesDayNeverGoesBack` fails without the fix.

**Cost.** East of UTC, `pay` refuses such a file whole until midnight in UTC, as it does one that was made an hour earlier. A zone in `CreDtTm` avoids that.
