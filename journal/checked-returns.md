# Checking the returns that arrive

Date: 2027-01-08. Commit: 648fb4a. Status: current.

**Problem.** Validators log whatever `returns` names. One payment gave three whole pacs.004s, and a stranger's cent was shown as a return.

**Rule.** `Client.IsReturn` takes the transfers that name a payment in the log's order, and counts those that fit what is left. The rest are plain payments.
So the verdict follows from the log alone. A false return cannot itself be returned, or a verdict would depend on a chain of others of any length.

| Where to judge | Result |
|---|---|
| As events are stored | Needs a new format of the history, which would be read from the log again. A gateway with a horizon would wait for validators inside its feed |
| By the sender's claims of turns | The payer does not see them, and a liar need not make them |
| **As events are shown** | The stored events stay as they are, and each payment's running sum is cached |

The history's index has a list of the transfers that name each payment. A segment from before that list is read whole, once. Without a history, or beyond its horizon,
the writer reads the processor's blocks backwards, and keeps what it finds, up to two million returns.

**Limits.** If validators do not give those blocks, a gateway with a horizon shows a plain payment, where one without shows a true return. Waiting instead would let one cent
that names a pruned block stop a stream for good. The Go feed is not judged: the client cannot read old blocks while a feed holds it up.

**Tests.** A part of `TestPayments`, `TestAGatewayWithAHorizonCountsTheReturnsThatItNeverSaw` and `TestReturnsAreFoundInTheTailAndInSegmentsOfEitherKind`.
