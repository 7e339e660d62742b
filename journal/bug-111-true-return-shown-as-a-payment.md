# A true return was shown as a new payment

Date: 2027-01-08. Commit: e0575b3. Status: current.

It was a known limit. A model that played a faulty member then caused it with 2.2 million false returns, and one that tested ISO 20022 with one lying validator.

**Cause.** The gateway took any `ErrUnavailable` for "no return". That error also came of a full list in the writer, and of a fetch that asked the same liar again and again.
The client then remembered it for a minute.

**Fix.** A failure to ask is an error, and never a verdict. It is not remembered, and the reading keeps what it has. A full list is narrowed to the payment in question,
and then to the first of its returns. A fetch passes over whoever has lied about, or lacks, what it wants.

**Tests.** `TestNoNumberOfFalseReturnsHidesATrueOne`, `TestASearchForReturnsAsksALiarOnceAndGoesOnAfterAFailure` and `TestAGatewayWithAHorizonCountsTheReturnsThatItNeverSaw`.

If every validator says that it lacks the blocks, there will never be a verdict. The first fix then showed a plain payment. Now the event has `unchecked_returns`,
a camt.053 has the code `unchecked`, and no message is delivered. Waiting for ever was not chosen, since any payer could then stop the events by naming a pruned position.
`TestEventsSayWhatNoValidatorGives` shows it.

**Left.** The Go feed gives `Returns` unjudged, and `Client.IsReturn` judges it. Judging in the feed was designed, and not built. A verdict needs a client that has reached the present,
and the client reaches it only as fast as the feed takes blocks. So it would have to drop the blocks, judge, and learn them again, for each old return, and would submit nothing meanwhile.
Any payer could cause that with one cent. A `History` also needs each entry as it was logged. `TestTheFeedShowsAFalseReturnAsAPayment` is expected to fail.

**Cost.** Events wait while no archive answers. Behind two million returns, each old payment that is returned takes a reading of its own.
