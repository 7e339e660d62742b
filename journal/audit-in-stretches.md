# An audit in stretches

Date: 2027-01-08. Commit: 07c4101. Status: current.

**Problem.** An audit ran from genesis on one machine. Ten years at 50,000 entries a second would take it four months.

**Choice.** A stretch starts from a sealed checkpoint, which it restores with the validators' own code. Its result has a record for each block: the header,
what the block adds to the totals, its keys, and the checkpoint that execution completed after it. The join passes over all results by height.
The header after a checkpoint names its root, so one rule for every block shows that each stretch began with the state that the one before had reached.

| Question | Options | Choice |
|---|---|---|
| Where old checkpoints come from | Validators keep one a day, at 1.2 GB each; or auditors keep files | Files. They need no trust, and validators do not change |
| What a result says of keys | Its sorted runs, 29 bytes a key; or each use in order, 26 bytes | Each use. Overlaps can then be compared and cut at any block, and repeats are listed exactly as in one audit |
| How a doctored count is found | A checksum, which anyone can redo; reading the log again; or a signature | The auditor's signature, with overlaps for a machine that holds the key and lies |

**What it misses.** The join checks all keys on one machine, at the [cost of one audit's keys](audit-keys-in-sorted-runs.md), and needs their disk. That is about a third of an audit's work, and does not shrink with more machines.
Net positions are not joined. A log with no saved checkpoints needs one audit from genesis to make them.

**Tests.** `TestStretchesJoinIntoTheWholeAudit`, `TestAJoinFindsGapsAndOtherLogs`, `TestAJoinFindsADoctoredResult` and, on real processes, `TestSeparateAuditsJoinIntoOne`.
