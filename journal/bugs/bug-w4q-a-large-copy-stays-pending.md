# W4q: a copy of a large rejected message stayed pending

Date: 2027-01-06. Commit: d7805bf. Status: current.

**How it showed.** An independent tester of ISO 20022 found it, with 50 ms between a gateway and the validators. A pacs.008 of 1,000 payments without cover was sent again. Each copy had about 485 `PDNG`, with the 30 s that `tidewater send` waits.

**Cause.** To tell a copy from another payment with the same identifier, the gateway reads the logged entry. A rejected one is not in its history, so it asked a validator about each in turn, and always began with the first.

**Fix.** It reads them as it does [old holds](bug-w5b-ends-of-old-holds.md): side by side, sixteen with each receipt, and kept, so that a retry gets further.
A first fix only asked about sixteen at once, each with a second's patience. A second tester sent sixteen such messages together, and nearly every question then timed out while it waited for the key's quota.

**Test.** `TestACopyOfALargeRejectedMessageGetsItsFinalStatuses`, on real processes with 150 ms of delay, and then 2 s.

**Cost.** None beyond that of the entries that are kept.

**Tried by another.** With the present fix, copies of sixteen such messages get all their statuses in 7 s, and the first tester's one in 1 s. In a shuffled copy of 1,000 payments with mixed outcomes,
each that had been altered got `AM05`, and each other its first answer. Nothing broke.

At `aae8078` a further tester sent 4,000 payments again, shuffled and with half of them changed, also after a restart, after a wipe and with validators dead or frozen. No final status was wrong.
Copies of 16 and of 48 large rejected messages at once were all final within a wait of 30 s. In one run on a crowded machine, most of the 48 were still `PDNG` after two copies. Returns are slower: copies of 16 pacs.004, each with 1,000 rejected returns,
came back mostly `PDNG` before their wait had run out. Each retry got further, and the fifth was all final. Before the second fix they got almost nowhere. That is mended as [W4v](bug-w4v-copies-of-rejected-returns.md).
