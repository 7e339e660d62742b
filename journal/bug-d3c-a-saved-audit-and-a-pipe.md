# D3c: an audit with `--state` could not export to a pipe

Date: 2027-01-06. Commit: 1704130. Status: current.

**How it showed.** It failed with `sync: invalid argument` when it first saved its progress, and so it did with `/dev/null`. An independent tester of the operator's tools found it.

**Cause.** Exports are synced before the progress that measures them, and only a file can be.

**Fix.** Anything else is only flushed.

**Test.** `TestAnAuditThatIsSavedExportsToAPipe`, in which two runs together give the whole history.

**Cost.** None. A pipe cannot be cut back, so after a crash it gets the rows since the last save again, as the guide now says.
