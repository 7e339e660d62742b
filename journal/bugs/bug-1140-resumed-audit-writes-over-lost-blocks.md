# 1140: a resumed audit wrote a restarted log over the lost blocks of its export

Date: 2027-01-10. Commit: 5151f1b8. Status: current.

**Found by** a model that tested the fix of [bug 1121](bug-1121-resumed-audit-cuts-behind-damage.md), which caused it.

**How it showed.** The file of seals had lost its end, and an order gave up blocks that the raw log had. The resumed audit passed, and wrote the new blocks over the only copy of the lost ones.

**Cause.** A block without its seal counted as damage, before its header was compared with the log's.

**Fix.** Before a record is mended, the audit decodes what is there without its seal, and searches for the next whole block, which must begin where this log would have it. If either is of another log, it stops and leaves that.

**Test.** `TestAResumedAuditWritesOverNoBlockOfAnotherLog` draws the order's height, and damage to the seals and to the first lost block. It failed without the fix.

**Cost.** A record whose header and seal are both damaged may be taken for another log's, and stop the audit.
