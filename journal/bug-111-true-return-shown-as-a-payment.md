# A true return was shown as a new payment

Date: 2027-01-08. Commit: e0575b3. Status: current.

It was a known limit. A model that played a faulty member then caused it with 2.2 million false returns, and one that tested ISO 20022 with one lying validator.

**Cause.** The gateway took any `ErrUnavailable` for "no return". That error also came of a full list in the writer, and of a fetch that asked the same liar again and again.
The client then remembered it for a minute.

**Fix.** A failure to ask is an error, and never a verdict. It is not remembered, and the reading keeps what it has. A full list is narrowed to the payment in question,
and then to the first of its returns. A fetch passes over whoever has lied about, or lacks, what it wants.

**Tests.** `TestNoNumberOfFalseReturnsHidesATrueOne`, `TestASearchForReturnsAsksALiarOnceAndGoesOnAfterAFailure` and `TestAGatewayWithAHorizonCountsTheReturnsThatItNeverSaw`.

**Left.** If every validator says that it lacks the payment's block, the gateway still warns and shows a plain payment. The Go feed gives `Returns` unjudged.

**Cost.** Events wait while no archive answers. Behind two million returns, each old payment that is returned takes a reading of its own.
