# 1042: a resumed audit cut the only copy of some blocks out of its raw log

Date: 2027-01-10. Commit: 5151f1b8. Status: current.

**Found by** a model that tested the operator's tools.

**How it showed.** One outage killed a following audit and took the validators' disks. Its supervisor started it again, and it cut `--raw` back to its last save before it had heard any validator. The fleet was restored from that export, without five payments that had receipts.

**Cause.** A resumed audit cut every export back to the saved progress, on the assumption that the log could be read again.

**Fix.** The raw log and its seals are not cut. As each block is executed again, `passTail` compares it with the one in the file, and counts that as written if its seal verifies. A record that is not a whole, sealed block is [mended in its place](bug-1121-resumed-audit-cuts-behind-damage.md).
If the file has another sealed block there, as after a restart order, the audit stops and leaves it.

**Also considered.** Waiting for the first block is not enough, since restored validators serve a shorter log. Moving the tail to another file would hide it from the guide's `node import`, and copying the whole export at each start costs too much.

**Test.** `TestAResumedAuditCutsNoWholeBlockOutOfItsRawLog` draws the save, the tail, a torn end, and what is then served. It failed without the fix.

**Cost.** The seals of the tail are verified twice. After a kill, an export can reach beyond the position that the next run reports.
