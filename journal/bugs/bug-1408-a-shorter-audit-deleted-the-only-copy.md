# 1408: a shorter audit deleted an export with the only copy of a block

Date: 2027-01-10. Commit: afa3d460. Status: current.

**Found by** a model that read the audit's code. A test then showed it; it was not run on real processes.

**How it showed.** The fleet had lost a block. A fresh audit with `--until`, up to an earlier block, replaced the raw export that had it, and deleted its copy of that.

**Cause.** It asked its sources only for the former export's last block, and took that to show all before it.

**Fix.** A source must serve every block that the new export lacks, each named by the next (`audit/earlier.go`).

**Cost.** Where that takes over 10 s, the copy stays, with a warning.

**Test.** `TestAShorterAuditKeepsAnExportOfABlockThatTheFleetHasLost` draws the block and the end, and fails without the fix.
