# Four cases in which a gateway gave no answer in time

Date: 2027-01-09. Commit: 2e56cfb. Status: current.

**Found by** a model that read the journal: [H7c](bug-h7c-an-acceptance-held-by-a-cut-off-gateway.md), [H7d](bug-h7d-a-finished-period-in-a-stall.md) and [W2r](bug-w2r-return-of-an-old-payment.md).

**An acceptance lapsed at a gateway that was cut off.** A cut took 10 s to notice. Now, if a payment has less than that left, 4 s without a seal send the payee to its standby.
`TestAnAcceptanceIsGivenBackBeforeItsPaymentLapses` fails without that. The cost is an earlier `PDNG` in a short stall. An idle log is silent for 2 s, so a payment with under about 5 s left still lapses.

The other three are not mended.

- **A gateway that is restarted in a stall gives 503 for a finished period.** Its folder may be old, or of another log, and only a fresh seal shows which.
- **The return of an old payment has no bound in time.** A gateway that has forgotten the earlier returns must read the log back to the payment, or risk returning too much.
- **A quiet consumer can get 410 having missed nothing.** The gateway would have to store the position of the last event that it forgot, which was not tried. One that has skipped blocks cannot know at all.
  `TestAConsumerThatHasMissedNothingGoesOn` is expected to fail.
