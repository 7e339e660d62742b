# 823: only_logged=true paid a return

Date: 2027-01-10. Commit: 5151f1b8. Status: current.

**Found by** a model that tested ISO 20022 on real processes. A pacs.004 with `only_logged=true` moved money, and a camt.056 was logged.

**Cause.** The gateway took the parameter with any message, and obeyed it only for payments.

**Fix.** It holds for every family. A pacs.002 with it only asks, as one with `PDNG` does, and so needs `read`.

**Test.** `TestWhatIsOnlyAskedAboutLogsNothing`.

**Cost.** None.
