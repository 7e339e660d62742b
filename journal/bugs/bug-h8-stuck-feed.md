# H8: calls hung while the feed was behind

Date: 2027-01-05. Commit: 0305e46. Status: current.

**How it showed.** With `Options.Feed` 128 blocks behind, reads, `Acquire` and `Rotate` did not return at their deadlines. A feed that called `Accept` after an absence never returned.
An independent review of the client and the gateway found it.

**Cause.** The client's loop waits for room in the feed. A cancelled call waited for the loop, to be forgotten. `Accept` waits for a block that the loop cannot reach.

**Fix.** A cancelled call leaves a note for the loop, and returns. Once one call of the feed has held the loop up for 5 s, every wait ends with `ErrFeedStuck`, as it would at a deadline.
The entry stays submitted. To make `Accept` wait successfully there, the client would have to keep every block of the absence in memory. `Submit` never waits, and is what a feed should call.

**Tests.** `TestCallsEndWithTheirContextWhileTheFeedIsStuck` and `TestAFeedThatWaitsForTheClientGetsAnError` in `client`.

**Cost.** While a feed is stuck, calls with longer deadlines end early too. A gateway whose disk stalls then answers `pending` or 503.
