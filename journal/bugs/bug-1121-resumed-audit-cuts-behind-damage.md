# 1121: a resumed audit cut the blocks behind one damaged seal

Date: 2027-01-10. Commit: 5151f1b8. Status: current.

**Found by** a model that tested the fix of [bug 1042](bug-1042-resumed-audit-cuts-its-raw-log.md).

**How it showed.** The file of seals had lost its unsynced end in the outage. The resumed audit executed one block, and cut the rest of a raw log that was whole. Five payments with receipts could then not be imported.

**Cause.** That fix cut both files at the first record that was not whole, whatever lay behind it.

**Fix.** Nothing is cut. Such a record is written again in its place. A block and its votes have the same length at every validator, so the records behind it are untouched.

**Test.** `TestAResumedAuditKeepsTheBlocksBehindDamage` draws the file, the damage and what is served. It failed without the fix.

**Cost.** None.
