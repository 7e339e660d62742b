# An import goes on above the head, by a peer's rules

Date: 2027-01-09. Commit: e57f5f53. Status: current.

**The problem.** A model that [tested restart orders](testing-restart-orders.md) restored four validators from backups, and had an export with later payments.
`node import` took none of those, since it [believed only the head's ancestors](old-blocks-by-hashes.md). The order then gave up payments of which a sound copy existed.

**The choice.** `internal/runtime/store/extend.go` verifies each next block under `SealerOf`, puts it to `Trust.Confirms`, executes it, and appends it to the write-ahead log as a fetched one. So an interrupted import leaves a shorter true log.

| Question | Option | Verdict |
|---|---|---|
| Retired keys | Only `Trust.Admits`, for each block | A forgery that ends below the anchor's header passes |
| | Write first, and judge the last block as an audit does | An interruption leaves the forgery on the disk |
| | **Read ahead to a confirmed header, and keep the hashes** | It reads those blocks twice, and holds 32 bytes for each |
| Forgotten votes | Withdraw the Floor if a seal names a vote that the log lacks, as `Load` does | A seal names only a quorum, so a restored validator may be in none |
| | Always withdraw it | A fleet that is stopped to fill holes is often one block apart, and would then need an order |
| | **Keep it only for the block on which the validator was voting** | Validators that are further behind still lose it, unless they are given `--last` |
| Sources that differ | Take the first | The order of the arguments would choose between two logs |
| | **Stop, and name both** | Every source is read at every height |

**A second fault, found by reading.** Holes were judged by the loaded state's roster. If damage had set that back to before a restart order, the order's true first block was refused, and a copy without its `Order` was taken.
Now a block is taken only if the roster that its header names is known: from the state, the anchors, or an `Order` that hashes to it. The import replays what it has filled, and goes over the holes again while that teaches it a roster.
The cost is that blocks of an unknown roster above a lost one need a recent anchor.

**A wrong guess.** The first draft of the test on real processes expected an export to reach the validators' height. It had 81 of over 84 blocks, since a finished audit cuts its export after the last entry, and the later blocks were empty. The test now compares positions.
A gateway that has seen such blocks must start on an empty folder, though it has lost no payment.

**One check has changed.** `TestTheDisksOfTwelveRemovedValidatorsRefillTheOtherFour` required an empty validator to refuse a whole folder. It now requires that for a pruned one.
`TestAFleetThatHasLostEveryDiskComesBackFromOneExport` covers the whole log.
