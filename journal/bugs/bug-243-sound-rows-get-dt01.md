# Sound rows of a pain.001 were rejected for their date

Date: 2027-01-08. Commit: e0575b3. Status: current.

**Found by** a model that tested from outside. A file that was paid at midnight, by a clock one second ahead, had thousands of rows logged as expired. A file from the evening before could not be paid on its day.

**Cause.** `pay` judged the date by its machine's clock, and the gateway by the log's. And a `CreDtTm` without a zone was taken for the sender's present time, for up to 14 hours.

**Fix.** `pay` takes the log's time from the directory. A transaction that is due within a minute is `PDNG`, and is not logged. In a pain.001 such a `CreDtTm` can only bring the day forward. In other messages the clock that it shows goes on, from the nearest zone.

**Test.** `TestAFileIsPaidOnceItsDayHasCome` and `TestTheLogsClockSaysWhetherAFilesDayHasCome`.

**Cost.** West of UTC, a file without any zone can be paid once its day has begun in UTC.
