# 681: an audit deleted a file that had the name of an export's copy

Date: 2027-01-09. Commit: d79a3ef. Status: current.

**Found by** a model that read the audit's check of names.

**How it showed.** An audit that read `y.before-audit` and exported to `y` succeeded, and deleted its input. It did the same to another export of that name.

**Cause.** A successful audit deletes its exports' copies, and those were missing from the list of all that it writes.

**Fix.** That list has every name that a copy or its draft can take, so such an audit is refused before it touches anything.

**Test.** Four cases of `TestAnAuditWritesOverNothingThatItUses` failed without it. A model that tested the fix found the same deletion beside a pipe, which has no copies: `TestAPipeHasNoCopyToDelete`.

**Cost.** To audit such a copy into its former name, rename it first.
