# Four cases in which a gateway gave no answer in time

Date: 2027-01-09. Commit: 2e56cfb. Status: current.

**Found by** a model that read the journal: [H7c](bug-h7c-an-acceptance-held-by-a-cut-off-gateway.md), [H7d](bug-h7d-a-finished-period-in-a-stall.md) and [W2r](bug-w2r-return-of-an-old-payment.md).

**An acceptance lapsed at a gateway that was cut off.** A cut took 10 s to notice. Now, if a payment has less than that left, 4 s without a seal send the payee to its standby.
`TestAnAcceptanceIsGivenBackBeforeItsPaymentLapses` fails without that. The cost is an earlier `PDNG` in a short stall. An idle log is silent for 2 s, so a payment with under about 5 s left still lapses.

**A quiet consumer got 410 having missed nothing.** The history now keeps the position of the last event that it has forgotten, in the file `lull`, and serves events from there.
A gateway that skips blocks keeps that position if the running hashes in its tip have not moved. `TestAConsumerThatHasMissedNothingGoesOn` failed before. It costs one small synced file whenever segments are forgotten.
A gateway that has lost its folder, or has skipped an entry of its processor that is no event, still gives 410: it could know better only by reading the blocks that a horizon is meant to spare it.

The other two have no fix that keeps the answers true.

- **A gateway that is restarted in a stall gives 503 for a finished period.** Its folder may be of another log. If it hears no quorum, a stalled fleet and one that was restored and is cut off look the same to it, and only in the first is the folder true.
- **The return of an old payment has no bound in time.** Its verdict depends on every block since the payment, and nothing sealed sums those up. A gateway must either keep a record for each old payment, which a horizon forbids, or read them all.

`TestAConsumerGoesOnAfterSkippedBlocksWithoutEvents` is expected to fail. It shows the 410 after a skipped block.
So is `TestAGatewayThatIsRestartedInAStallGivesAPeriodThatItHasWhole`, which shows the 503.
