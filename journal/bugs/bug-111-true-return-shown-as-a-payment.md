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

**The Go feed** gave `Returns` unjudged. It now waits for `Client.IsReturn` on each of others' transfers. A verdict needs a client that has reached the present,
and the client used to get there only as fast as the feed took blocks. So while the feed waits, it goes on taking them. It keeps 32 MiB, and of the rest only a header for each 4 MiB,
from which it reads them again (`client/arrears.go`). The gateway judges later, and sets `RawFeed`.

| Not chosen | Why |
|---|---|
| Drop the blocks, judge, and rewind the client | It would submit nothing meanwhile, and any payer could cause that with one cent |
| Judge inside `News.Each` | That cannot fail, so a client that is closed would let a cursor pass an entry |
| Wait for a bounded time | A flood could then hide a true return |

`TestTheFeedShowsAFalseReturnAsAPayment` and `TestAFeedThatAwaitsAVerdictDoesNotHoldTheClientUp` were seen to fail without it.

**Cost.** Events wait while no archive answers. Behind two million returns, each old payment that is returned takes a reading of its own.
A Go feed without a `History` asks for a receipt for each returned payment, and waits while the log is read back to the oldest. One that is far behind reads its blocks up to three times.
