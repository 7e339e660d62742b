# One payer's backlog made another's payments lapse

Date: 2027-01-08. Commit: e0575b3. Status: current.

**Found by** the project's own tests, and again by a model that checked the promises. A payee that fetched by `after`, as `tidewater receive` did, reached an instant payment only after 96,000 holds of another payer.

**Cause.** `after` gives the log's order, and the command had no other way.

**Fix.** `tidewater receive` takes a cursor, with which payers take turns.

`after` itself is not mended. Its caller keeps one position, and passes all that lies before it. So a gateway that let a later payment go first would lose the earlier ones.

**Test.** `TestInstantPayments`, part "commands".

**Cost.** None.
