# A token with only `read` made a gateway refuse payments

Date: 2027-01-08. Commit: e0575b3. Status: current.

**Found by** a model that tested access. A fetch of messages submitted the refusal of a misdirected hold, deposed the writer, and left no line in the access log.

**Cause.** Scopes were checked by route, and the fetch went straight to the client.

**Fix.** `admission.Submitting` checks the scope that each entry needs, and writes the access log. Transfers, returns, messages, rotations and this refusal pass it. A reader leaves the hold out, and submits nothing.

**Test.** `TestInstantPayments`, part "misdirected holds".

**Cost.** If a bank fetches with only `read`, a misdirected hold lapses with `AB05`, and is not refused with `AC01`.
