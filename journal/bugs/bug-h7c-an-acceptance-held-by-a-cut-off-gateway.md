# H7c: an acceptance waited at a cut-off gateway until its payment lapsed

Date: 2027-01-06. Commit: 1704130. Status: current.

**How it showed.** A payee fetched a payment, its gateway was cut off, and it accepted at once. The pacs.002 waited there for its whole wait, and the payment lapsed beside a ready standby.
An answer that was sent 12 s later saved it. An independent tester of the clients found it.

**Cause.** The gateway asked whether it was current only when the message arrived, and a cut takes 10 s to notice.

**Fix.** It asks every second while a pacs.002 waits, and then answers `PDNG` with `Tidewater-Behind`, or 503 if it has submitted nothing.

**Test.** `TestAnAcceptanceIsGivenBackOnceItsGatewayFallsBehind`, on real processes.

**Cost.** In a stall of more than 10 s, a payee gets `PDNG` and must ask again. A payment with less than about 12 s left at the cut still lapses, and both parties are told so.

**Tried by another.** On real processes, an acceptance that `tidewater send` gave to a gateway just as that was cut off reached the standby after 10 s, and the payer got `ACSC`. Answers at gateways that were cut off, frozen or killed for a moment led to no wrong status.
