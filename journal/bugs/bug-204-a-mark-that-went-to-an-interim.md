# 204: `mark-restored` marked nothing after a failed read

Date: 2027-01-08. Commit: e0575b3. Status: current.

**How it showed.** A model that tested losses of power and failing disks found it. One read of the newest segment failed during the command, which exited with 0. Three such copies sealed a second log.

**Cause.** The store was in an interim, so `Lost` went to an interim segment. A start takes votes only from the newest segment of the write-ahead log, which still had its floor.

**Fix.** In an interim, `Lost` also gives that segment an empty index. Every release takes an index of the newest segment to mean that its votes cannot be trusted, and scans a segment whose index is empty.

**Tests.** `TestVotesThatAreDisownedInAnInterimStayDisowned`.

**Cost.** None.

**Not taken.** Ending the interim would give up the unread votes, which `--trust-journal` should still honour. Failing would leave a copy with a bad sector unusable.
