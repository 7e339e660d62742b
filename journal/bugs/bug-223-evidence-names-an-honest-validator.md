# `tidewater evidence` convicted an honest validator

Date: 2027-01-08. Commit: e0575b3. Status: current.

A model that tested the books found it. A lying leader of the seal drafted late until its successor made a lasting call, and then fell silent, so that the successor made a plain call
for the same view. The command took the two calls for two proposals, and named the successor's key.

**Cause.** Calls are signed under the same tag as proposals, and `Equivocation.Verify` took statements of any phase.

**Fix.** It takes only the phases that batches and drafts have. A validator's `/evidence` uses the same check. Nothing else is signed under that tag.
A tag of their own for calls would change the wire, and would not help against calls that are signed already.

**Test.** `TestEquivocationConvictsOnlyTheGuilty`. The fix costs nothing.
