# D3e: an export that was cut while its audit ran was continued with zeros

Date: 2027-01-06. Commit: 0b86ed1. Status: current.

**How it showed.** An independent tester of the operators' tools cut the export of an `audit --follow` to nothing, as a tool that rotates logs does. The file came back as zeros followed by the later rows, and the audit ended with success.
If the file was removed, the later rows went nowhere. Only the next run complained. The log was unharmed.

**Cause.** An export was checked only when it was opened, and then written at the audit's own offset.

**Fix.** Writes append, so a cut leaves the file too short. After each block, the export's name must lead to the open file, and that must have the length that was written. Bytes that are changed in place are still found only by the next run's checksum.

**Test.** `TestAnExportThatIsChangedWhileItIsWrittenFailsTheAudit` fails in all three parts without the fix.

**Cost.** Two calls of `stat` for each export and block. An export cannot be renamed while its audit runs.

**Tried by another.** At 0c9646c, each of the four growing files of an `audit --follow --state` was cut, removed, rotated, added to, or replaced by a copy, just before the audit was interrupted. All 20 runs failed, and the four controls passed.
An audit in seven runs with `--until` wrote the same bytes as a single one.
