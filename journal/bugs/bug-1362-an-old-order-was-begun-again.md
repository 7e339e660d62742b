# 1362: an old restart order that was given again sealed a second log

Date: 2027-01-10. Commit: 20c686d4. Status: current.

**Found by** a model that tested other testers' leads. It was what remained of [813](bug-813-a-kept-restart-flag-sealed-a-second-log.md).

**How it showed.** After an order, every machine was lost. The validators were restored from earlier backups, started without the flag, and then given the old order. They began it again, without payments that had receipts.

**Cause.** One start without the order made a validator believe that it had never begun it. But it knows only what it has done since that start, and the order was older.

**Fix.** A validator notes when it first started after its machine was new, lost or restored (`node/arrival.go`). It begins only an order that was proposed since then. For an older one it sets the order's mark, as it did for a flag that was left on.

| Other option | Why not |
|---|---|
| The order names a nonce of each validator's restoration | It needs no clock. But the proposer must reach a quorum's status ports, and the order's bytes change |
| Go by the time of `mark-restored` | A snapshot between that and the first start would keep it |
| Once the mark is set, move the arrival back to that order's date | Built first. A flag that was left on from a first order then let a second old one pass. The file names the order that has been marked instead |

**Cost.** A validator that is restored after the proposal votes only once others have sealed. If a quorum needs it, its operator must delete the file that its log names. It cannot be spared that: its disks and its steps are just those of the fault.
The same happens if its clock is ahead of the proposer's by more than the time between its start and the proposal, which is at least 5 s.

**A hole,** which a model that tested it found: an old snapshot of the machine with a new data disk could not be marked, since `mark-restored` refused an empty folder. It still says so, but now notes the arrival first.
Unmarked, such a machine is just like a sound one whose disk was wiped, which the guide lets begin an order. `TestAMachineThatIsMarkedWithAnEmptyFolderBeginsNoOldOrder` has that case.

**What it rests on.** The restored machine's clock is not behind the old order's date. Orders of protocol 6 have no date, and keep the rule of 813. Whole machines that are set back without `mark-restored` are [101](bug-101-unmarked-backups.md).

**Tests.** `TestAnOldOrderThatIsGivenAgainSealsNoSecondLog` was expected to fail, and passes; it now goes on to a new order. `TestOperatorsWhoComeLateHoldUpNoOrder` draws how many are late.
`TestAValidatorThatHasVotedUnderAnOrderDoesNotBeginItOnAnotherDisk` now dates its first start before the order.
