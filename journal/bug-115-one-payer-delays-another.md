# One payer's backlog made another's payments lapse

Date: 2027-01-08. Commit: e0575b3. Status: current.

**Found by** the project's own tests, and again by a model that checked the promises. A payee that fetched by `after`, as `tidewater receive` did, reached an instant payment only after 96,000 holds of another payer.

**Cause.** `after` gives the log's order, and the command had no other way.

**Fix.** `tidewater receive` takes a cursor, with which payers take turns.

**`after` itself has no fix.** It is defined as the first message after a position, and its caller asks next from that message's position. So its k-th answer is the k-th message of the log, whatever the gateway does,
and a payment behind 96,000 others takes 96,000 round trips.

| Remedy | Why not |
|---|---|
| Let a later payment go first | The caller passes the earlier ones, and loses them |
| Give it with an earlier position | The gateway cannot tell a retry from the next call, and callers name payments by that position |
| Leave out holds that have lapsed | The backlog can be of open holds, or of posted transfers |
| Have the log bound what one payer sends one payee | At 40 ms a round trip the payee takes 25 messages a second, and the brief's peak gives it over 3,000 |

**Test.** `TestInstantPayments`, part "commands". The part "after" of `TestOnePayersHoldsDoNotDelayAnothersMessage` is expected to fail.

**Cost.** None.
