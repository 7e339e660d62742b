# 860: `pay` could not finish a file after a bank had left, or if it was due in 50 s

Date: 2027-01-10. Commit: 5151f1b8. Status: current.

**Found by** two models, which tested the clients and suspicions from reading the code.

**How it showed.** A routed pain.001 was interrupted, and the bank of a row that was paid then left the directory. The next run refused the whole file for that row.
A file that was due in 50 s passed the check, and `pay` gave up after 30 s. A third case, a 413 that another gateway's error hid, belongs to the failover, and is mended there.

**Cause.** Every row was judged by the present directory, also one that was logged. The time in which a run may get nowhere began before its rows were due.

**Fix.** Before it refuses a routed row, `pay` asks with `only_logged` whether the log has it, and then lets it pass. If a row is due within a minute, that minute does not count against `--wait`, and the command says so.

**Tests.** `TestAFileIsFinishedAfterABankHasLeftOnlyIfItsRowsAreLogged` draws the banks and the rows that were paid. It failed without the fix, and so did `TestAFileThatIsDueWithinAMinuteIsPaidThen`.

**Cost.** One request for each 1,000 rows of a file that has such faults.
