# A webhook waited 30 s for each answer's body

Date: 2027-01-08. Commit: e0575b3. Status: current.

**Found** by a model that tested the product from outside. A receiver answered 200 with no length, and kept its connection open. It got a message every 30 s, with no alert. A `Retry-After` that was a date was ignored.

**Cause.** The body was read, only so that the connection could be used again, for all of the attempt's time.

**Fix.** The body gets 0.1 s. A date counts from the answer's own.

**Test.** `TestOnlyAnAnswersHeadIsWaitedFor`.

**Cost.** A slower body costs a new connection.
