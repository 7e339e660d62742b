# W7: a resumed audit vouched for a log that it had not seen

Date: 2027-01-05. Commit: 0305e46. Status: current.

**How it showed.** With `--state`, a network that had lost half of its log was called correct. So were another history, a damaged file and an empty
one. A shorter file beside a validator ended the audit early, with no warning.
An independent review of money and audits found it.

**Cause.** A source with no block after the saved one was compared with nothing. A file has no known height, so its end was taken for everyone's.

**Fix.** A resumed audit first finds its last block in every source. It reads a file again from its start, and checks each block's contents, seal
and link. A source that is only behind is reported as unavailable, and not as a bad log. A shorter copy is left with a warning, and the audit goes on with the others.

Validators are not asked for the earlier blocks again, since they may have pruned them, and resuming would then save nothing. The report says so.

**Tests.** `TestAResumedAuditDoesNotVouchForALogThatItHasNotSeen` and `TestAShorterFileGetsAWarningAndEndsNoAudit`.

**Cost.** Resuming from a file checks all its seals again, on one core.

**Tried by another.** On a real network's raw log, a resumed audit refused an empty file and one with a changed byte. An empty file beside a validator got its warning. Nothing broke.
