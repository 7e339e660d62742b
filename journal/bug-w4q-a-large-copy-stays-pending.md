# W4q: a copy of a large rejected message stayed pending

Date: 2027-01-06. Commit: d7805bf. Status: current.

**How it showed.** An independent tester of ISO 20022 found it, with 50 ms between a gateway and the validators. A pacs.008 of 1,000 payments without cover was sent again. Each copy had about 485 `PDNG`, with the 30 s that `tidewater send` waits.

**Cause.** To tell a copy from another payment with the same identifier, the gateway reads the logged entry. A rejected one is not in its history, so it asked a validator about each in turn, and always began with the first.

**Fix.** It asks about sixteen at once.

**Test.** `TestACopyOfALargeRejectedMessageGetsItsFinalStatuses`, on real processes with 150 ms of delay.

**Cost.** Such a message takes up to sixteen of the gateway's reads at a time.
