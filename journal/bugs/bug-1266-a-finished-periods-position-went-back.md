# 1266: a finished period's report named an earlier position than the gateway had given

Date: 2027-01-10. Commit: 20c686d4. Status: current.

**Found by** two models, one that tested the core and one that checked a record of requests. No release had it.

**How it showed.** A caller paid, and then asked for net positions of a period that had ended. About one answer in ten named a position below the payment's. A statement's `as_of` went back too. The sums were right.

**Cause.** Since the fix of [862](bug-862-a-standby-refused-reports-that-it-had.md), such a report does not wait for the history to reach the client, and it named the history's position.

**Fix.** It names the latest position and time that the gateway has given. Nothing that is logged later can be in that period, so the report is true there too.

**Cost.** None.

**Test.** `TestAPeriodThatTheHistoryHasWholeWaitsForNoLaterBlock` now checks the position and the time.
