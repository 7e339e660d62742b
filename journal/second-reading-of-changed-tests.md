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

## The tests of slow seals and tight committees

A model that had written none of these read them at 38b4ce9. This time it planted faults in the product, and played other seeds.

| Test | Its change | Verdict |
|---|---|---|
| The writer's `slow_test.go` | It waits for a flight of 5 rounds, and not 3 | As strict. That is a step of its setting up, and protocol 6 starts from 36 rounds and not 20. The fleet is still ten times as slow, and no limit has changed. A writer that ignores the flight fails both tests |
| `TestAReplayTakesMorePacesThanAVoter` | It closes all of the flight but one round, which was written as 19 | As strict under protocol 6: each of four faults in what a voter admits fails it. But it had **stopped playing the tuning of protocols 4 and 5**, which a fleet has until its switch. It now plays each |
| `TestSlowSealsDoNotCutTheRate` | New | **It passed by luck,** and failed with four of nine seeds. It is replaced |
| `TestACommitteeWithNoVoteToSpareIsGoneRoundUntilItHasOne` | New | **It passed by luck,** and failed with seven of twelve seeds. It is replaced |

**Slow seals.** The test allowed three seconds' payments to wait at one instant. But each seal answers a second's payments at once, so the backlog swings between about 2.2 and 3.5 s, and seed 1 happened to look just after a seal.
It now takes the least backlog of the last 3 s, with the same limit and the same delays. That alone would be less strict, so it also runs for 15 s longer, in which a shortfall adds up. By calculation, a rate that is 4% too low fails it.
It passes with 24 seeds of 24. With a `provenShare` of 0, 7.2 s of payments wait.

**The test's delays are near the most that the product bears.** These are the mean backlogs, in seconds of a load of 5 MB a second, with three seeds each.

| Added to each message | A height takes | After 5 to 10 s | After 45 to 50 s |
|---|---|---|---|
| 60 ms | 0.6 s | 1.2 to 1.3 | 1.2 to 1.4 |
| 120 ms, in three steps, as in the test | 1.05 s | 2.7 to 2.8 | 2.9 to 3.0 |
| 120 ms at once | 1.05 s | 2.9 | 2.8 to 3.5 |
| 180 ms | 1.7 s | 6.8 to 7.2 | **28 to 32** |

So the steps are not needed. But with heights of 1.7 s **the fleet carries only about four tenths of that load**, although work takes no time there. We guessed the budget, but ten times the `provenShare`, or four times the `mostSpans`, changed nothing. Voters then call for other leaders of the seal, the flight falls to about 15 rounds, and a third of the rounds are sealed. Which of those is the cause was not found.

**A tight committee.** The test required that writers use it again 5 s after its two members restart. The protocol has no such rule: a member counts as back once it is in a seal, or in its committee's report of attendance.
A seal has only the quickest votes. With seed 1 the two were in one after 0.4 s, and with seven seeds they never were. They then abstain in their committee for 2.6 s, its next idle batch comes within 4.8 s, and the one after that reports on it. That took 8.6 to 12.3 s.
The test now arranges each case. If their votes are quick, the limit is still 5 s. If they are slow, it is a second more than two reports take, from when they vote. Both pass with 49 seeds of 49, and each of three planted faults fails it.
Reporting more often would shorten that time, but each report is a header that needs every vote of the tight committee. Meanwhile its writers only wait longer for a slot, so the product was left as it is.

**A rig was deleted.** The folder of scripts that show known bugs had 790 lines, and one script was left in it. CI did not run it, and `TestOnePayersHoldsDoNotDelayAnothersMessage` shows the same bug in every run. A search for functions that no program or test reaches found none.
