# D3c: an audit with `--state` could not export to a pipe

Date: 2027-01-06. Commit: 1704130. Status: superseded by [whole-exports](../whole-exports.md).

**How it showed.** It failed with `sync: invalid argument` when it first saved its progress, and so it did with `/dev/null`. An independent tester of the operator's tools found it.

**Cause.** Exports are synced before the progress that measures them, and only a file can be.

**Fix.** Anything else is only flushed.

**A hole in that fix.** An independent tester of it stopped an audit inside a block with `--until`. Progress is saved before such a block, so the next run sent the pipe that block's first rows again.
The audit now notes how far it got in the file `sent`, beside its progress, and the next run keeps that much from any export that is not a file.

**Tests.** `TestAnAuditThatIsSavedExportsToAPipe`, in which two runs together give the whole history, and `TestAPipeGetsNothingTwiceAfterAStopInsideABlock`.

**Cost.** None. A pipe cannot be cut back, so after a crash it gets the rows since the last save again, as the guide now says.

**Tried by another.** That tester found the hole above. With bb315eb, six audits were each stopped 20 times by `--until`, at random and repeated positions, and their pipes for `--history` and `--entries` got the bytes of a single run.
So did those for `--raw` and its seals. At 75a0869, a reader that left early and `/dev/full` gave clear errors, and a file that had missed a run was refused.

**Tried by another.** A second tester ran 225 audits with pipes for all four growing exports, and with random, repeated and falling `--until`. Another 37 ran on a live log, and a third of those were ended by `SIGINT` or `SIGTERM`.
Each pipe got the bytes of a single audit, exactly. No audit was killed outright.

A third tester copied a backup over `--state`. That left a newer `sent`, and a pipe then silently missed 900 of 1,501 rows. The file now counts only if it is about the block after the saved progress.
`TestOlderProgressIsNotSparedWhatALaterRunSent` fails without that. A backup from just before that very block cannot be told from the progress itself, so replace the folder to go back.

An independent tester of that fix, at 0b86ed1, stopped the next run at the block just before the one that `sent` was about. The file had been ignored but left, so the run after that believed it, and the pipe got 1,101 of 1,501 lines.
An audit now deletes any `sent` that it does not believe, durably, before it saves anything. The same test has that case, and fails without this. The tester's script now gets all 1,501 lines.

**Tried by another.** At 0c9646c, in 12 trials, older progress or a whole backup was copied over `--state`, and the audit then went on into a pipe in steps of 50 rows. No row was missed.
