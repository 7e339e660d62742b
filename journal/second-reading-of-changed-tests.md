# A second reading of the tests that have changed since 537f0ad

Date: 2027-01-09. Commit: 00ed76cc. Status: current.

A model that had written none of them read the whole difference of every test, judge and rig that was changed or deleted, and the replacements that are named below.
It ran only what it restored, and did not plant faults to compare old and new. The journal names each test that has gone.

## Less strict, and still so

| Test | What is lost |
|---|---|
| `TestAStandInDoesNotShieldACensor`, with the frugal sender | It failed under the latest protocol, and **was listed as an expected failure in place of a fix**. It now fails only beyond 112 rounds, where the limit is 56. The miss is as old as protocol 3 |
| `TestABlockThatNobodyHasHoldsUpNoOthers`, for the two tests of manifests | It runs under protocol 6 only, because **the product does less**. In a stall, blocks of protocol 3 below a lost one no longer come, even if a manifest names them. Sightings and their tests [have come back](testing-old-blocks-by-hashes.md) for a log that moves |
| `TestLeadersAreReplaced`, `TestDeadCommitteeIsFencedAndOthersStandIn` | Their limits and workloads are whole in simulated time, where work and syncs take no time. Nothing limits a real gap in receipts |
| `TestBenchAcrossHosts` | It plays again if a load host misses its start. The 8 s are held only for a client in simulated time |
| `TestTheClientIsALightLibrary` | Its limit of 3.4 MB on this module is back, but **is missed and listed**. The module has 3.8 MB, and over 4.5 fails |
| `TestAnothersUnlabelledJournalVouchesForNoVotes` | It passes because its folder has this release's mark. The first start is tested only in package `stamp` |
| `TestAWriterWithoutASealNamesItsCursor` | It asks less than the expected failure that it replaces: such a writer still has no seal |
| `TestAThousandEpochsAtFullSize` | The first draw may bring 10 new members to a committee, and not 8, since later protocols mend committees |
| Every test that builds a release | It is skipped in a tree without the history, as `.ci/run` says at its start. At 537f0ad, payments under protocols 3 and 4 and the upgrade were tested in any tree |

## Restored

| Test | What had been lost |
|---|---|
| The simulator's runs that change the fleet | Clients' seals reached only validators that do not vote, and none before protocol 6. So no run could show an honest seal stopping an honest validator. They reach all again |
| `TestAStandInDoesNotShieldACensorUnderProtocol3` | The run of 537f0ad, with no excuse |
| `TestTheLogGoesOnAfterFastClocksWithNoProcessorInUse` | `TestTheLogGoesOnAfterClocksThatWereAllFast` left the list of expected failures by gaining a processor. Its former case still halts, and is listed again |
| `TestOneTokensReceiptsDoNotHoldUpTheOthers`, `TestOneTokensReceiptsLeaveSomeOfASmallQuota` | Under protocol 3 the flood asked for a payee's receipt, which is now refused at no cost. It asks for the sender's. Under the latest, the other token asks as a payee again |
| `TestEveryBookmarkGivesTheStateThatExecutionDid` | It played the latest protocol twice, and 3 not at all. It plays each |
| `TestWhatIsSoundAndUnknownStopsAStartThatChangesNothing` | It left out the waypoint |
| `TestAThousandEpochsAtFullSize` | The first draw had no upper bound. No committee may now have over f absent members from the first draw on, and not from the seventh |
| The gateways' tests in simulated time | A program stopped in good order where it had been killed. `Program.Kill` now leaves its folder as a kill at rest would. Another model read that, and found three validators that still stopped cleanly; they are killed too |
| `TestAnUpdateCannotOmitOrAdd` | An update without its credits, but with their salts |
| `TestARevocationReachesAMountWhoseLinkHasChanged` | It hands over the revocation itself. `TestARevocationReachesAStaleMountWhateverBlocksItsGatewayReads` has both the mount and the log |
| `TestLargeBatchesTravelAsShards` | Nothing showed that real members rebuild a batch. Two must again, and the load goes on until they have |
| `TestLiarsInThePanelsFirstSeatsSettleNothing` | It is stricter about capture than the test that it replaced, but lost the half about silence. `TestTheWidePanelOutlastsSilence` has that, with certainty in place of odds |
| `TestVouchersReachAllInTime` | It lost its bound on who codes after a region's death. That was 320, which could not fail among its 60 validators. It is now four fifths of the living. Among 960, 545 code, so **the product does more work** than the old bound allowed |

## As strict, given the promises that changed on purpose

- **`TestPlantedBugs`** is stricter. No bug has gone, five are new, and only runs of the latest protocol count. One is planted in two checks, since either now stops it. One counts only under protocol 3, and has a twin for later ones.
- **`test/check`** admits one logged rejection for each return that was never paid, and the authority's release. It no longer excuses `PDNG` for a used `TxId`. Its validators waive the wait for processors, so it does not test that.
- **The black-box judge** admits rejections, deposits and revocations within counts, and a payee's 403 only for the time of protocol 3. It does not count releases, which move nothing. `fast-clocks` is no longer excused.
- **The node's `quota_test.go` and `fixture_test.go`** changed only in how they set up. **Package blocksync** lost the two tests of brisk heights with that rule. A replay must now be allowed 8 times the log's speed, where they asked for 2 to 4.
- **The tests of fences** are outdone by `TestNoDelayedCopyTakesEffectAfterARejection`, which allows no copy at all. Those of `pay` and of webhooks' cursors refuse or repeat more, and never less.
- **Tests of going back, and of paying under protocols 3 and 4,** went with that code. The store's faults now strike the latest protocol, and protocol 3 only at its first start and its switch.
