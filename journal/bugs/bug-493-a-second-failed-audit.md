# 493: a second failed audit destroyed the kept export

Date: 2027-01-09. Commit: 7fbdb67. Status: current.

**How it showed.** A model that tested operators' tools ran a failing audit twice. The second run put the first one's output in place of the only copy of an earlier log.

**Cause.** The fix of 442 took a longer file to hold all of a shorter one.

**Fix.** A copy is replaced only by a file that begins with its bytes. Any other takes the next free name.

**Test.** `TestAuditsThatFailLaterLoseNoShorterExport` fails without it.

**Cost.** A run that finds copies reads them once. With 16 different ones, it refuses to start.
