# T3: the tests missed planted bugs and most faults

Date: 2027-01-05. Commit: 0305e46. Status: current.

**How it showed.** Three bugs of safety, once planted, passed every test and 1,000 seeds. CI tried four of the independent check's faults. Seed 120166 of `many-committees` panicked.
Independent reviews found these: one that attacked the core, one of the code, and one of consensus, in that order.

**The planted bugs.** Each acts only after a rare sequence of events, which no scenario arranged. Three scenarios now do, and `TestPlantedBugs` plants the bugs in every run of CI.

| Bug | Scenario | Caught by seed |
|---|---|---|
| A new view prefers the first try's header to a later lock | `two-locks` | 1, as a fork |
| A validator whose nonce came in a header does not wait out its window | `hailed` | 3 |
| After a view change, an endorsement's signature, its committees, or a receipt's endorsement is not checked | `late-forgeries` | 11, 12 and 1 |

**The panic** was in a liar of the simulator. Given a committee's certificate that names endorsers, it took the epoch for a height, and looked for block −1. It now only spoils such a certificate's signature.
`TestALiarCanFalsifyACommitteesCertificateThatNamesEndorsers` panics without that. The seed passes, though it plays another run by now.

**The independent check.** CI runs all of its faults, in two halves and an overload. It has rules for returns, instant payments, stale reads and a scheme's amendments.
Its rule on stale reads allows 20 s, and no fault cut a gateway off for so long. The fault `marooned` now does: with W5 planted again, the rule failed 106 times.
The fault `staged` is a blackout in three steps. Before H1 was mended, nothing was committed within 60 s of it. And one audit is now stopped half way and resumed, and must give the same exports as the others.

**Still not checked there,** but by these tests, which CI runs on real processes. They share code with the system, and do not mix their subject with the check's other faults.
[Its list](../../test/check/PROMISES.md#not-checked-here) has the rest.

| Subject | Tests |
|---|---|
| One processor's gateways with and without a horizon | `gateway`: `TestAKeyIsLoggedOnceAmongGatewaysWithAndWithoutAHorizon`, `TestTheReturnOfAnOldPaymentGoesByItsOwnKey` |
| Rotation of keys | `gateway`: `TestRotationUnderLoadAndCrashes`, `TestAStandbyOutlivesARotation`, `TestAnAbandonedRotationLeavesALaterKeyAlone`, `TestGatewaysThatShareAKeyFileKeepTheLoggedKey`. `client`: `TestRotations` |
| Amendments of validators | `e2e/operators`: `TestTheRosterChangesUnderLoad`, `TestALostDiskAfterAllOthersHaveNewKeys`, `TestAGatewayStartsAfterTheFoundersHaveMoved`, `TestTheLogGoesOnWithAsManyJoinersAsAreAccepted` |
| Retention | `e2e`: `TestPrunedLogIsAuditedFromArchives`, `TestAWipedValidatorFetchesWhatItsArchivesLack`, `TestTheLogOutlivesAsManyArchivesAsMayBeFaulty`. `e2e/operators`: `TestPrunedBlocksAreFetchedAgainWhenAnArchiveIsRemoved` |
| Liars among an audit's sources | `e2e`: `TestAnAuditPassesOverAValidatorThatServesFalseBlocks`. Liars that end an audit early, slow it or use retired keys are played in `internal/service/audit`, over real connections but in one process |
| Hostile clients | `e2e`: `TestFloodsNeitherStarveNorSwellAValidator`, `TestOneThreadOutlastsASiege`. `gateway`: `TestOneTokenLeavesRoomForTheOthers`, `TestStrangersCannotHoldAllConnections` |

The first test of the first row, and that of the false blocks, were added for this. The one fails with W1 planted again, and the other if an audit gives up at a false block.

**Cost.** None to the system. The second half of the check takes about a minute longer.
