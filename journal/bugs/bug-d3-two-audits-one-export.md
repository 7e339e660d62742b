# D3: two audits on one export

Date: 2027-01-05. Commit: 0305e46. Status: current.

**How it showed.** An audit with `--until` ran on the folder of one with `--follow`. It cut the history back, and the follower wrote on
at its own offset. Rows became zeros, and both exited with 0. Two audits with different folders did the same to one export.
An independent review of money and audits found it.

**Cause.** An audit cuts each export to its saved length, and nothing kept others away. On resuming it compared only lengths.

**Fix.** An audit locks its folder and all its exports before it touches any. Locking only the folder would have left the second case.
Between runs, a note beside each export names the folder that will continue it, and other audits refuse that file for as long as the folder
has saved progress. The progress has a CRC of each export, so one that anything else has changed is not continued.

**Tests.** `TestASecondAuditCannotCutTheExportOfOneThatRuns`, `TestASecondAuditCannotCutTheExportOfOneThatIsSaved` and
`TestAnExportThatWasChangedIsNotContinued`.

**Cost.** Resuming reads the exports once. The saved progress has a new form, and an older folder is refused. There is a small file beside each
export that is continued.

**Tried by another.** Beside a real follower, second audits named its folder, its history, a hard and a soft link to that, and its seals. All were refused. After `kill -9`
the history was continued, and equalled a fresh one. Between runs a hard link does get past the note, and the next resume then refuses the file by its CRC. No row was wrong.
