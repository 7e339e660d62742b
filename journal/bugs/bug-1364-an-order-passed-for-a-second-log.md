# 1364: a gateway reported two logs after an ordinary restart order

Date: 2027-01-10. Commit: b315c1d9. Status: current.

**Found by** a model that tested operators' tools on coded history.

**How it showed.** A gateway that had seen lost blocks exited with the text of a second log, and wrote `two-logs.json`. It should have said which positions the order gave up.

**Cause.** A client asked the order only about its last seal, and only by that seal's roster. Any other header that it held, and that the new log excludes, counted as a second log.

**Fix.** Before it reports two logs, it asks whether its header is above an order's and has a position from before that order's gap.

**Test.** `TestWhatAnOrderGaveUpIsNotCalledASecondLog` fails without the fix. It shows the same exit with a folder that has no seal. The finder's script takes over 15 minutes, and was not run again.

**Cost.** Not measured.
