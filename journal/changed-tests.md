# Tests that were changed

Date: 2027-01-08. Commit: c7b185c. Status: history.

The sections are in order of time. [What is still less strict](#what-is-still-less-strict) is near the end.

| Test | Change | Why |
|---|---|---|
| `TestEntriesThatNoProcessorMaySend` | Its answer with an amount is a refusal | An acceptance may now have one |
| The three tests of `epoch/flight_test.go` | They run under both protocols | A header of protocol 4 states its pace |
| `TestMalformedEntries` | Its unknown kind is 17, not 16 | 16 is now `upgrade` |
| `TestProposeRefuses` | The authority is "fixed at founding", and a founding operator is "an operator already" | Operators can join |
| The independent check, and the processors' guide | They expect version 4 of headers and receipts | New networks begin with the latest protocol |
| The mesh's hostile peers, the siege of one thread and the simulator's flood | They use the new TLS protocol name, and give a header its version | Otherwise they would be refused sooner than they were |
| The test network of 240 hosts | It is founded at a fixed date | Its hash must not depend on today's |
| `TestReceiptsAndBlocksFromMemoryAndDisk` | The payee no longer gets the receipt of the payer's generation. An auditor does | That was the leak |
| The gateway's `access_test.go` | An audit with a processor's key must exit with 2, where it was 1 | A key of the wrong role is a refused configuration |
| The gateway's `old_holds_long_test.go` | It resolves `Link` against its request | The link is relative now |
| Two TypeScript tests with a `fetch` of their own | Their made-up gateways have `https://` | A token is not sent in the clear |
| `TestUnitsRestartAfterACrash` | It also requires `Restart=always`, with no limit on starts | systemd takes some fatal signals for a clean end |
| The client's examples | They load genesis and the key with public calls | They could not be run elsewhere |
| The writer's test world | It serves receipts with the validator's own function | So that it refuses strangers as validators do |
| `TestInstantPayments`, its lies | The noisy reference has U+0001 for NUL | A gateway refuses NUL. `TestAProcessorThatBypassesItsGateway` logs one, and delivers it |
| `TestOnlyNewBlocksOfACurrentValidatorShowWhereTheLogEnds` | With both clocks fast, the console must say that it does not know. That case was an expected failure | It has the same inputs as "catching up", which needed the opposite answer |
| `TestOneStatusPortCannotBlindTheConsole` | It no longer sets a field that has gone | Every second now has a sample |
| `TestAnyIndexIsSafe`, `TestFeedIsGaplessFromAnyCursor` | Their three cases of another log moved to `TestAStoredLogThatIsContradictedStopsEveryStartAndIsKept` | They demanded that the other log be taken, which was the fault |
| `TestAFalseLogFromAnEarlierRunIsGivenUp` | It is now `TestAFalseLogFromAnEarlierRunStopsTheNext`. The writer must stop, and one with an empty index must then reach the true log | The same |
| `TestACheckpointThatCannotBeReadIsKept` | With `EIO` and a pruned log, the start must succeed, where it had to fail. The checkpoint must still be whole afterwards | That failure was H5d |
| `TestALastingReadErrorNeedsNoOperator` | It is no longer an expected failure | It passes |
| `TestAnOlderFormatIsRefusedAndLeftAlone` | It expects `format.Unknown` | That replaced the store's own error |
| The gateway's tests of its own internals | They moved to the new packages, with the new names. `TestARevocationHoldsAfterTheWaitHasRunOut` has a half in each of two | The gateway was split |
| `TestAFileRecognisesTokensThatItDoesNotHold` | After a slip in the file, no token may work | That the last good tokens stayed was the fault |
| `TestARevocationHoldsUnderEveryNameOrFails` | A revocation through a hard link must hold, where it had to fail | The file is changed in place |
| `TestAPeriodThatIsOverHasTheSameStatementInAStall` | With a horizon it must get 200, and the same pages. That case was an expected failure | It is mended |
| The black-box check's memos in JSON | They are sent with `raw_memo` | Its judge compares them with the logged bytes, and some have 2,048 |
| `TestInstantPayments`, `TestOlderMessagesGetTheirStatusesAfterAKeyIsReplaced`, the black-box scripts | They expect `AG09` for `NOOR` | The standard has no such reason of a status |
| `TestInstantPayments`, its statements; `TestMessagesFollowThePublishedSchemas` | They expect no `PDNG` entry | A camt.053 has only booked entries |
| `TestInstantPayments`, an unreadable memo | The expected failure "a final status" is gone. The answer must give its advice | No final status can be true, so it is a limit |
| `TestOnePayersHoldsDoNotDelayAnothersMessage` | It fetches by `cursor`, allows one other message first in place of 100, and requires all 1,001 | One position cannot say what has been delivered out of order |
| `TestARotatedKeyStillHasTheMemoKeyOfTheRoster`; the tests of `gateway/memos` | The first names protocol 3; the others give the keyring its key by a function | A rotation under protocol 4 replaces the memo key |
| `TestARepeatedRotationEndsTheOldKeysGeneration` | Its key that signs once also gives its memo key | Deriving that would spend the signature that is meant for the rotation |

## The trust period

- `TestAFewRetiredKeysCannotFinishAnAbandonedSeal`, `TestAWriterThatHearsOnlyTheThiefIsNotDeceived` and `TestBothKindsOfRetiredKeysCannotMisleadAnEmptyDisk` were expected failures. The theft now comes after the trust period,
  so the victim has an anchor or refuses to start. Each must pass, and the last two cover more thieves.
- `TestBothKindsOfRetiredKeysCannotMisleadAValidatorThatNotedTheRoster/by_blocks` required a stop after false blocks. It now requires the true log, with no false block.
- `TestALostDiskAfterAllOthersHaveNewKeys`: its expected failure is now a machine that is set up by `configure --status`. Its false `roster.json` no longer stops the start, and the file is not deleted.
- `TestRotInAnOvertakenRosterNeedsNoOperator`, `TestAGivenRosterStaysWhileItMayGuardAnything` and the `roster.json` case of `TestAStartThatADamagedDiskStopsSaysWhatToDo` went with the deleting of that file.
  `TestRotInAGivenAnchorNeedsNoOperator` requires that damage loses no amendment, and that a start with no other recent anchor refuses.
- `TestAFormerFleetCannotForgeAReceiptOfItsOwnTime` no longer verifies a receipt after two new keys, since that would depend on today's date. The same case is in TypeScript with a fixed clock, and in `proof`.
- `TestAnAuditFromGenesisAfterEveryFounderHasANewKey` uses a copy of genesis, since `dev` keeps an anchor beside its own.
- Tests of a genesis without a date vouch for it.
- The simulator's long tests call `t.Parallel`, and the harness admits a network for every 1.5 cores, to shorten the checks.
- The former keys of the black-box scenarios `retired` and `only-thief` get a copy of genesis, away from the true anchor.

## The size of the library's download

`TestTheClientIsALightLibrary` is **less strict**. Its one limit of 8 MB was reached by the project's own source and tests, after every folder of data had been left out.
It now allows 5.8 MB for other modules, which have 5.71, and 3 MB for this one, which has 2.3. A module for `test/check` would have bought 0.1 MB, and taken its tests out of `go test ./...`.

## A wiped validator that replays

`TestAWipedValidatorFetchesWhatItsArchivesLack` failed once, on its guard that the validator had restored a checkpoint. In that setting, 29 of 30 wipes restored one, both at c7b185c and now.
The likely cause is that the manifest is first asked of the dead archive, and the replay ends meanwhile, which is right. The test now wipes up to four times, checks the whole log after each, and still requires a restoration.

The black-box judge reads references from the audit's entries through the documented unescaping. Without it, `iso-hostile` compared the escaped U+FFFF with the one that was sent, and reported P1, B8 and P26.

## An independent reading

These verdicts are a model's, which wrote none of the changes above. It read the difference of every existing test and of `.ci/run` from c7b185c to c795f40.
They come from reading, and not from planting faults.

**No stage has left CI.** Three tests have gone, and all are named above. The race detector skips `internal/protocol`, which has no goroutine. No seed or count of seeds has changed.
A network now counts on 1.5 cores in place of four, so tests on real processes have less CPU under the same limits.

These are less strict, or test less:

| Test | Verdict |
|---|---|
| The three thieves' tests that were expected failures | **Their workload changed.** The victim has an anchor, or the period has passed, so they test the trust period's narrower promise. A theft within the period still deceives, as the guarantees say |
| `TestOnePayersHoldsDoNotDelayAnothersMessage` | **Its workload changed.** It is stricter for `cursor`, but no longer tests `after`, for which the delay remains |
| `TestAPeriodThatIsOverHasTheSameStatementInAStall` | **Its timing changed,** which the list omits. With a horizon, the request of 200 ms now follows one that may take 2 minutes. It is stricter about contents |
| `TestTheClientIsALightLibrary` | **Its limit changed,** to 8.8 MB in all from 8. It is no fault test, and still catches a new dependency of 0.1 MB |
| `TestAWipedValidatorFetchesWhatItsArchivesLack` | **Its workload changed,** but it is as strict about its promise: every wipe must give the whole log, and one must restore. Only its guard is tried again, so it would notice less if restorations became rarer |
| `TestImportsPointDownAndTheCoreIsPure` | Not listed. `proof/now.go` may read the clock, so a pure package could do so unnoticed, through `Receipt.Verify` |
| `TestALostDiskAfterAllOthersHaveNewKeys` | It lost its forged `roster.json`. **Restored** in `TestRotInAGivenAnchorNeedsNoOperator`, where a forged anchor must not be believed |
| The black-box scenario `iso-hostile` | Not listed. Its one reference with a control character had a NUL, so it was refused and silently skipped. **Restored** with U+0001. The judge also took the export's escapes for changed references, and now undoes them |
| The black-box check's memos | As strict for raw memos, but it sends no encrypted one in JSON, which is now the default |
| `TestAFormerFleetCannotForgeAReceiptOfItsOwnTime` | One honest case no longer goes through the command line |
| `TestFeedIsGaplessFromAnyCursor`, `TestAFalseLogFromAnEarlierRunStopsTheNext` | As strict about the new promise, but no test now requires the event `feed_restarted` |
| The simulator's searching liar | Not listed. It never edits a version or `NewOperators`, so that its seeds keep their plots. Sweeps also stay on protocol 3, while new networks begin with 4 |

Every other listed change is as strict as before, or stricter, about the present promise. So are these, which the list omits:

- `TestProposeRefuses` has the authority as what cannot be added, since operators now can. `TestMalformedEntries` takes the next unknown kind.
- `test/check` expects format 4. The sieges and the mesh's tests offer the present TLS name.
- Four of the simulator's transcripts have the reason for a change of view. Its clients check receipts by `Sealer`, with no clock.
- The vectors' tests, in Go and TypeScript, have an anchor and a fixed clock.
- `TestMessagesFollowThePublishedSchemas` gets its schemas from `internal/lab/published`.

The reader itself changed some tests. The console's give their token in a file. The certificates of `TestOnlyAWholeRenewalIsServed` have dates. In `TestServersThatHaveNames`,
a validator and a console also listen by name. That test and `TestServersAsTheyAreDeployed` have more cases.

## Receipts of one entry

- The switch's `forged-early` and `forged-late` swap the receipts that they start from, so that each has its version's form, and still only one flaw.
- The black-box check of a rotation takes the writer's key from the audit's raw log, since a receipt no longer shows it.
- Pure packages may use AES in counter mode, which has no effects.
- `test/check` reads the new parts of results and tips from the raw log.
- Nine tests of execution, receipts and checkpoints run under protocol 4 as well as 3, and so do two sweeps of the simulator. The rest of the simulator still begins with protocol 3.
- `TestAKeyFileReadsNoMemoAfterItsRotation` also retries a transfer in JSON during its stall.

## Two payers with one TxId

`test/check` once reported two returns as paid though refused. Two processors had each used the `TxId` T24008, with returns of the same amount, and the judge took their four messages for two.
In the record, each payment has one return with `ACSC` and one with `AM09`, which is right. The judge now matches the payer's processor as well.

## An audit's keys in sorted runs

- `TestKeyLogIsExactAcrossTablesAndFiles`, `TestAFloodOfOneKeyTakesOnePass` and `TestAProcessorCannotChooseWhereItsKeysAreFiled` used the unsorted files' fields. The first now repeats all of its million keys,
  where it repeated three. The second also counts the keys that are kept.
- `TestProgressOfALaterVersionIsRefusedAndLeftAlone` edits version 2, which is now the one written.
- `TestBalancesThatDoNotAddUp` passes its debits as an argument.
- `BenchmarkAudit` failed for lack of an anchor. It has one, and runs under both protocols. `BenchmarkKeyLog` reports the cost of a key at four ages.

## Keys that confirm no guess

`TestALoggedKeyConfirmsNoGuessOfATxId` was an expected failure of the parser's plain key, which is no longer what is logged. It now runs on real processes, searches an auditor's export, and must pass.

The judge of `test/check` is **less strict** in one case. A second payment with a `TxId` from before its processor lost its key may now be `PDNG`, where it had to be `AM05`. It still must not be logged.
A gateway that could say `AM05` without the former key would be confirming a guess.

## One index of a gateway's events

- `TestReturnsAreFoundInTheTailAndInSegmentsOfEitherKind` cleared a flag of segments that is gone. It now drops the index, which is what an older folder lacks.
- `TestASearchOfTheTailMissesNothingAndReadsLittle` uses lists of 64 bits, and the history's test cursors have their headers' times, as real ones do.
- The test of bad reads expected `wrong_method` for `GET /v1/transfers`, which is now a call. It asks for `/v1/resolutions` instead.

## Receipts that are cut in the client

Four tests need receipts that each take a question to a validator. Only a payee's under protocol 3 still do, so they now ask for those. Their counts, times and limits are the same.

- `TestAGatewayGetsThroughManyEntriesFromBeforeItsHorizon` waits for a stream to fall behind. Under protocol 4 it fetched two blocks in 3 s, and never did.
- `TestOneTokensReceiptsDoNotHoldUpTheOthers`, `TestOneTokensReceiptsLeaveSomeOfASmallQuota` and `TestReceiptsAskedForInAnOutageHoldUpNoneAfterIt` passed without asking any validator.

## Made as strict again

| Test | Change |
|---|---|
| The three thieves' tests | Each has its old workload and limit again, as the part "within the trust period". Those are expected failures, as they were, and are outside the fault model |
| `TestOnePayersHoldsDoNotDelayAnothersMessage` | Its part "after" is the old test, with the old limit, and is an expected failure as it was |
| `TestAPeriodThatIsOverHasTheSameStatementInAStall` | The request of 200 ms comes first again |
| `TestRefusedReturnsAreJudgedForEachPayer` | New. It holds the check's judge to two payers with one `TxId`, both ways |

## Three changes of the black-box check

All three are [less strict](#verdicts-on-payments-receipts-audits-and-history).

| What | Change | Why |
|---|---|---|
| The judge's count of claims | The first of a processor's messages that look alike may have one more, until a key changes. Other entries may not | Gateways now log that mark |
| `iso-scheme` | Its claims are now made with `--former-key-file`. Before that, it sends the same copies without: each must get its first status, or stay pending at the processor that lacks its key, and none may be paid | Without the key [no final status can be true](bugs/bug-w4p-pending-after-a-lost-key.md) |
| `stranded` | The validator is given an anchor, as the guide says, and must then vote within the same 60 s | Without one it cannot tell its peers from a thief's |

## The judge and receipts that are issued again

The black-box judge read an endorsement's bits by the fleet after all of a receipt's amendments. One that is issued again lists later amendments too, so after a removal
the judge took the wrong bits, and reported B1 in `roster` and `refetch`. It now stops at the roster that the header names, as [the formats](../docs/reference/formats.md#votes) say.
It also requires a quorum of each seal, the later one included. The failed record of `roster` has 80 such receipts: all pass, and each of 233 copies with too few signers is caught.

## The seal without reports

Views of the seal now outlast heights, and change by calls and locks. A voter complains only to a caller, so a trial has the next leader call (`complains`). It also answers probes, and sends the seal's certificates from their leader. The [verdicts](#verdicts-on-the-new-seals-tests) are below.

Package `pbft` serves only committees. Its tests of the seal have moved to package `validator`.

| Test in `pbft` | Promise | Now |
|---|---|---|
| `TestTwentyOfThirtyDecideAndNineteenDoNot`, `TestTheNineteenOfThirtyFork` and `TestBadCertificatesAreRefused`, for the fleet | Only a true quorum seals, and nine liars cannot fork thirty | `TestBadSealsAreRefused` with `TestOneHeaderForEachViewAcrossARestart`. The search of all splits runs only for committees |
| `TestCommitsOnlyWhatItAccepted` | No commit for an unknown header | `TestAVoterCommitsOnlyAHeaderThatItHolds` |
| `TestAListenerCastsNothing` | No vote before rejoining | It runs on a committee, beside `TestAValidatorThatMayNotVoteOnlyLearnsTheSeal` |
| `TestTenComplaintsChangeTheViewAndNineDoNot` for the fleet, `TestNobodyElseCanCallAViewAlone`, `TestALeaderHasOneSecondTry` | Only f+1 end a turn, which has two views | `TestOnlyEnoughTrueComplaintsOpenAView`, and the two cluster tests of second tries |
| `TestOneReporterKeepsWhatMayBeDecided` for the fleet, `TestASecondTryKeepsWhatMayBeSealed` | What may be sealed is kept | `TestOnlyALaterCertificateReleasesALock` |
| `TestAReportEndsAllLowerViews`, for the fleet | No vote in a view that was left | `TestAVoterCommitsInNoViewThatItHasLeft`, `TestRecordsOfAViewChangeWithReportsStillBind` |
| `TestAMemberThatIsBehindCanBeBroughtToASecondTry` | As named | `TestADraftAloneBringsAVoterToALaterLeadersSecondTry` |
| `TestTheLeaderWaitsForAQuorumOfEachEndorser`, `TestAPrepareCertificateWithoutACommitteeCountsNowhere` | As named | The same names |
| `TestOneDigestForEachViewAcrossARestart` | No vote leaves without its record | Votes are not repeated on request, so it checks that both are drained together |

| Test in `validator` | Promise | Now |
|---|---|---|
| `TestAFalseHeaderGetsAComplaintAndNoVote`, `TestOneHeaderForEachViewAcrossARestart` | A refuted leader is not waited out | The complaint may take `Aggregator`, in which successors call. It came at once |
| `TestADeposedLeaderDoesNotKeepTheSealByItsLockedHeader` | As named | The next height has the new leader, with no complaint |
| `TestVotersComeToAgreeOnWhoHasHadATurn` | A later seal reaches all | The voter enters that turn. Only an aggregator passes the seal on |
| `TestAVoterThatAloneBlamesTheLeaderVotesAgain` | A lone grievance costs no quorum | It may withhold no vote, where it withheld one |
| `TestAFleetLearnsItsPaceFromSealsInLaterViews` | At most one height in ten changes its view | It counts seals outside their height's first view, which need not be 0 |
| `TestASecondTryThatIsSpoiltIsFollowedByOneWithoutBatches` | Spoilers cost one leader its place | The second try's votes are lost, in place of its draft. Only the draft now tells anyone of a second try |
| `TestComplaintsCannotKeepAnAggregatorBusy` | Liars cost no check, and a sum one | Complaints follow calls. Once the seal is overdue, each further caller that is answered costs one check too |
| `TestLiarsCannotFloodAHealthyFleetWithRollCalls` | Nothing is passed on until the seal is late | `TestLiarsCannotFloodAHealthyFleetWithCalls` |
| `TestAReportAddedToANewViewCannotStopTheLog` | Aggregators cannot use a hidden certificate to stop the log | `TestAHiddenCertificateShownWithADraftCannotStopTheLog`, with the same bound |
| `TestVoteKeysThatCancelCannotStopViewChanges` | As named | The liars' complaints and prepares cancel, in place of their reports |
| `TestAnOutageWithALockedHeaderIsNotGoneThroughAgain` | The next height revisits no leader | A stall no longer runs through the order by itself, so the test shows the complaints for each turn |
| `TestForgedSumsCannotHideTheRowsThatALeaderLacks` | As named | The liars forge prepares, for any row that is not heard yet. `TestOnlyALateRowGetsMoreAggregatorsAndTheWinnerKeepsIt` has the exact case |
| `TestASourceThatPassesOnNothingIsDropped` | Another source is found | `TestASourceThatPassesOnNothingGetsARival` |
| `TestASourceThatRestartsIsNotUsedUntilItHasCaughtUp` | Nobody depends on it meanwhile | `TestASourceThatRestartsHasAStandInUntilItBringsBatchesAgain` |
| `TestFramesAreCanonicalWhereverTheyAreDamaged`, in `wire` | Each frame has one encoding | It relays a `Call` in place of a `NewView`, and its draft has a lock and a summons |

## The simulator, after the seal lost its reports

No limit or bound changed.

| What | Change | Why |
|---|---|---|
| The bound's count of lying leaders | The row begins with the leader of the last seal's turn | The last proposer no longer leads |
| `two-locks` | A lying leader drafts against the lock: with the first try's certificate, with none, or with a false one, also after a restart of all | Nobody reports to the seal |
| `aggregators`, `TestAHeightOfManyViewsEnds` | The hidden certificate is shown with later drafts | There is no NewView to add it to |
| `TestSeeds`, `TestManySeeds` | They must reach calls, and calls without cause | Roll calls are gone |
| `TestARowOfLeadersCannotRideTheBackOff`, the lie `stall` | A leader asks late, repeats itself, takes a second try and never seals | Only questions now restart a voter's wait |
| Plots with `Alive`, or a summons for the next view | They invent `Call`, and the next turn's summons | The same attacks |
| `nine-deaf-successors` | They also ignore complaints. The old moves are kept as `a-row-of-leaders-that-show-no-certificate` | A draft carries its own summons |
| Planted `ignored-lock`, `lowest-lock-wins`, `new-view-without-a-quorum`, `false-signature-on-a-known-statement`, `locks-forgotten-at-restart` | The first four are hunted by `two-batches`. The referee holds each prepare to its NewView, and each report to its maker's commits | They forked the seal, which no longer uses that code |
| Planted `first-try-outranks-a-later-lock`, `any-far-second-try-heeded` | They must break the referee's rule of locks, or of turns | Those rules fail before a fork or a stall does |
| `TestEachTimeoutEarnsItsPlace`, for `Skip` | Its trial has a deaf leader and successor, in place of 16 frozen ones | Nobody waits for a successor that does not call: the old trial gave 1,193 ms without it, and 1,202 with |
| The same, for `Aggregator` | It is made too long to act among frozen operators, in place of too short in a healthy fleet | A false alarm now only adds a rival: at 5 ms the p99 was 321 ms, against 332. So no test shows that it must be as long as it is |
| Planted `slot-beyond-the-epoch`, `round-closed-before-it-is-due`, `endorsement-not-taken-from-the-lock`, `deposed-leader-keeps-its-votes` | Each is hunted by an aimed scenario | The mix found them late: the first, not in 600 seeds |
| Other planted bugs, and the transcripts | Planted and recorded anew | Their source and messages changed |
| `spec/seal.m` and `spec/turns.m` | They model locks and standing turns, and the old rules only before the upgrade. The flaw `SecondTryUnreported` went with its rule. "A locked header can be prepared again" is now "a leader that knows the highest lock can seal". `turns.m` has three heights, and two honest validators for three | The seal has no reports or NewViews |

## Drawing victims

`TestEveryMachineFindsTheSameTolerableVictims` passes the number of a draw, since several faults now share one network. It asserts what it did before.

## Equal returns beyond a horizon

`TestMessagesAndUndatedKeysOutlastAHorizonThatKeepsThem` also returns a payment in two equal halves, one on each side of the horizon. It asserts all that it did before.
The second half used to stay pending and keep a core busy: the mark that the two share was taken for the chain's own key, so its turns were never searched for.

## The table of faults: the rows in which the seal's leader fails ten times

Their `later` compared the p99 under the tenth successor with a healthy fleet's under the first leader. That successor's region has two seats of ten, and the first leader's three,
so its heights take 108 ms against 85 with or without faults. The old seal passed the row of deaths at 1.09 only because ten deaths cost it 15 changes of leader, and the row of freezes was
an expected failure. The new seal needs ten changes, and has 1.14 and 1.11 by that measure: 383 ms against the old 370, in the row of deaths.
Both rows now also compare with a healthy fleet under the same leader, at the same limit of 1.1. The first measure stays, as an expected failure in both rows, with its bound of 1.25. Four other expected failures of the table are gone.

## Verdicts on the new seal's tests

These verdicts are a model's, which wrote none of those changes. It read the differences from 9ed71e6 to 509b04c5 in the Go tests, planted bugs, plots, expected failures and `spec/runs.txt`.
It did not read the models' source, the transcripts or most of the simulator's rewritten liars. It ran neither the planted bugs nor the table of faults.

These were less strict, and have been mended:

| Test | What was lost | Now |
|---|---|---|
| `TestFaultTable`, the two rows "ten times" | **Their reference changed after a failure.** The row of deaths had passed, and clients do wait longer than they did. The new reference has itself had ten validators frozen and a change of leader, so it hides any lasting cost of that. The deleted expected failure gave the very cause that remains | `later` has its old measure, and is an expected failure in both rows. **For deaths, that is a new miss.** The new measure is a further check |
| `TestTheNineteenOfThirtyFork`, for the fleet | Only thirty and sixteen had their thresholds tried, and nothing showed that ten liars can fork | `TestNoSplitOfTheFleetSealsTwoHeaders` has the old sizes and that control. One voter stands for each side |
| `TestADeposedLeaderDoesNotKeepTheSealByItsLockedHeader` | It no longer looked at complaints | It requires that there is none |
| The scenario `succession` | Seeds 173 and 258 once broke the progress bound, and CI ran neither | They are regressions, and pass |

These are less strict, and stay so:

| Test | Verdict |
|---|---|
| `TestASecondTryThatIsSpoiltIsFollowedByOneWithoutBatches` | **Its workload changed, and the old one fails.** With the second try's drafts lost, payments commit, but two leaders are replaced and nobody is benched in 40 payments. It is as strict for liars that withhold votes |
| `TestAFalseHeaderGetsAComplaintAndNoVote`, `TestOneHeaderForEachViewAcrossARestart` | **Their limit changed,** from at once to `Aggregator`, with the design. Their checks of votes are the same. The first now shows that a true header gets no complaint in that time, so a timeout cannot pass it |
| `TestEachTimeoutEarnsItsPlace`, for `Aggregator` | **Its workload changed.** It meets the test's rule, but nothing bounds the timeout from below. At 2 s it also delays sums and calls, so the trial does not isolate going round aggregators. The planted `late-rows-get-no-rival` does |
| `TestComplaintsCannotKeepAnAggregatorBusy` | **Its limit changed.** It excuses one check for each further caller answered, and does not bound those. Liars still cost nothing while the seal is on time |
| `TestComplaintsSkipTheGoneAtFirstAndReachEveryMember` | Not listed. It no longer runs for the fleet. `TestDeadSuccessorsArePassedOverTogether` and `TestALiarCannotJumpTheQueueOfSuccessors` cover near successors, but not the whole order |
| The plot `certificates-of-views-that-are-over` | Its invented calls have no edit, where the old messages varied their successor. The flood "calls" varies the view, but checks memory |
| `spec/turns.m` | It has one honest validator fewer. It is stricter in heights, rosters, restarts and flaws |

These are as strict about the present promise, or stricter:

| Test | Verdict |
|---|---|
| The progress bound | Its formula and tenure are the same. It still allows only for the liars in a row from whoever leads |
| `TestAnOutageWithALockedHeaderIsNotGoneThroughAgain` | It reaches the same turn, with a new guard, and keeps its limits. The fleet's own stall lasts only 20 s |
| `TestEachTimeoutEarnsItsPlace`, for `Skip` | Its workload changed, but the promise is about some trial, and the factor is the same |
| `TestAVoterThatAloneBlamesTheLeaderVotesAgain`, and the three rows that lost their expected failures | Stricter. The rows' deleted `worst` bounds were above the targets that now bind |
| The planted bugs | None has gone. Those that no longer fork the seal break a rule of the referee, and the seal has its own. Not listed: `votes-forgotten-at-restart` accepts one more message, and `endorsement-not-taken-from-the-lock` takes two edits |
| `spec/seal.m` | It keeps every size, and every flaw whose rule remains. It adds the upgrade |
| The other tests of `pbft` and `validator` | Their limits are the same. Those of sources, and of passing on a later seal, follow the new rules |

The list also omits these, which change no limit: the tests of pacing, patience and the timetable ask through `complains`; `TestRulesThatActOnlyAfterAViewChangeOrAnUnorderedNonce` requires more events;
pure packages may import `cpuid`; and tests of `peers`, `slots` and the writer pass new arguments.

## Verdicts on payments, receipts, audits and history

Another model, which wrote none of them, read the changed tests of ISO 20022, receipts, audits and gateways' history. It found these **less strict**:

- The black-box scenario `stranded`, whose validator is given an anchor.
- `test/check`, for a `TxId` that is used again after a lost key.
- The black-box scenario `iso-scheme`, without the former key.
- The black-box judge's count of claims.
- The four tests of receipts that now run only under protocol 3.

It found the rest as strict as before, or stricter.

## The table of faults: a region is cut off for 30 s

The row required that all report `voting` 11 s after the cut ends. That was true throughout, even in the cut, since a validator that had not restarted always reported it.
One that is far behind now says that it does not vote, and at 11 s about 50 of 320 are still replaying. Replaying faster did not get them there, and cost the others 1.32 times the healthy p99, against a limit of 1.3.
The row now requires what it did before, that nobody has to rejoin, and also that the last is at most 10 s of log behind.

Another model, which did not write the change, read both checks and ran neither. It found the new one stricter on lag, which the old never bounded, but **less strict** in one respect:
`Current` is only part of the old `Voting`, which also required being in the fleet and past the floor's height and round, and nothing in the row now requires that a validator that has caught up votes again.
The row has since been made to require `Voting` of every validator that is within four blocks of the log's head.
A second reader still found it **less strict**, since it did not show that those who were cut off finish catching up. So the first requirement is back, as the part "all vote", and is **expected to fail**.

## Mixtures of damaged backups

`TestAnyMixtureOfDamagedBackupsIsRightOrRebuilt` failed once on a busy machine. A merge had found the damage before a read did, so `Append` rightly asked for a rewind, which the test took for an error.
The test now follows it. An independent reader found that as strict about "right or rebuilt", but noted that a needless or endless rewind would pass.
Rewinds are now bounded by the number of restored files. So a needless one still passes here, and fails every other test of the package.
In 2 of 384 crowded runs, a merge found the damage after the last block. The history then says `Rebuilding` and has no position, so the test read nothing, and took that for an empty answer. It now reads, and gets the error.
A later reader found the test as strict as before, though its allowance of rewinds is looser than its comment says.

## Pauses, replay, the waypoint and files of payments

Another model, which wrote none of these changes, read them. These are **less strict**:

| Test | Change | Verdict |
|---|---|---|
| `TestTheWorkAheadPassesOverAStalledCommittee` | The batch that will be fenced no longer arrives. A case "fenced, and back" is new | **Its workload changed with the rule.** A stalled committee's batch that comes and is fenced again now has later batches executed twice, and nothing bounds that. It is stricter for a committee that comes back |
| `TestAReplayGainsOnTheLogAndFasterBesideBriskHeights` | Its two slow rows expect the usual pace | **A promise was withdrawn:** a replay no longer yields to slow heights. It is stricter about gaining on the log |
| `TestStalledAnswersGiveWay` | Its budget is four times 5 MiB, not 512 KiB | **Its limit changed, and hid a fault:** a tenth as many liars could evict an honest answer by lengths alone. That is mended, and the old limit is back |
| `testRouting` | A routed row's `to` is empty, and the payee's reason is marked `Prtry_` | Still an exact match, of what docs/integrate/files.md now says. That line no longer shows which account the directory chose |

These are as strict, or stricter:

| Test | Change | Verdict |
|---|---|---|
| `TestStretchedTimeoutsStillAgree` | Two pauses, not one | The same checks, and one pause must stretch nothing |
| `eachMeasure` | It also varies `Committing` | Stricter: every old combination gives the deadlines that it gave |
| `TestDamageToAWaypointCostsNothing` | Files of changes went with their code | Stricter: the waypoint is now surely of the newest segment, and an intact one is tried too |
| `TestACSVIsReadAsSpreadsheetsSaveIt`, `TestAFaultyCSVIsRefusedByLine` | A short last row without a line end was read, and must now be refused | As strict. Its amount may be cut off, and both neighbouring forms must still be read |
| `TestAGatewayWithAHorizonTakesOnlyRecentDatedKeys` | The refusal must name the key's field | Stricter |

`TestALagDoesNotLastForTheEpoch` was not changed, but its one pause no longer made a lag, so it tested nothing. That reader gave it a second pause, and a check that there is a lag.

A second model, which wrote none of them, read the edits that came after those verdicts:

| Test | Verdict |
|---|---|
| `TestALagDoesNotLastForTheEpoch` | Stricter. The lag must exist, and must still be gone in the same 20 s |
| `TestAValidatorThatReplaysOldBlocksSaysThatItIsBehind` | Stricter. It only adds a check |
| `TestAReplayGainsOnTheLogAndFasterBesideBriskHeights` | **Its limit moved with the rule:** beside brisk heights, 38 to 41 s of log in place of 28 to 31. The band is as narrow |
| `TestTheTableGivesEachFaultItsOwnWaitsAndCountsEachChangeOnce` | As strict. But the rule that it tests is looser: a load host that gives up early goes unnoticed if each of its processors had one second without a transfer |

That reader added tests for three that were less strict:

- `TestAStalledCommitteesBatchIsFencedAgain` has the old workload. The batch must leave no trace, and the old requirement, that later work is kept, is **expected to fail**.
- `TestAReplayEasesOffAsSoonAsAHeightIsNotBrisk` and `TestAValidatorThatReplaysGivesWayEvenIfItLeads` test what is left of yielding. The withdrawn promise stays withdrawn.
- `testRouting` reads the account that the directory chose from the payee's message.

## The less strict tests outside the protocol

| Test | Now |
|---|---|
| `TestTheClientIsALightLibrary` | Its old limit of 8 MB is back, and is **expected to fail**. The two newer limits stay |
| `TestImportsPointDownAndTheCoreIsPure` | `TestTheCoreBuildsWithoutTheFileThatReadsTheClock` closes its gap |
| `TestAFormerFleetCannotForgeAReceiptOfItsOwnTime` | Its lost case goes through the command line again, in `TestAReceiptStillVerifiesAfterTwoOfItsSignersHaveNewKeys` |
| The black-box check's memos | `TestNoRequestGetsTwoFinalAnswersOrTakesEffectThoughRefused` repeats encrypted ones under faults |
| `test/check` after a lost key, `iso-scheme`, and the judge's count of claims | **Not restored.** The old requirement is bug 113 |
| `stranded` | **Not restored.** It would require a validator with no anchor to trust its peers, as it would a thief's |
| The searching liar, `TestEachTimeoutEarnsItsPlace`, `TestTheTableGivesEachFaultItsOwnWaitsAndCountsEachChangeOnce`, and the guards of `TestAWipedValidatorFetchesWhatItsArchivesLack` and `TestAnyMixtureOfDamagedBackupsIsRightOrRebuilt` | Unchanged |

The black-box scenario `coded` replaces four validators at once. `amend submit` now rightly refuses that if two sit in one committee of four, which broke K6.
The scenario gives `--accept-risk-of-stall`. Its amendment, its bound and its check of the guard against loss are as they were.

## Protocol 5

- `TestStretchesJoinIntoTheWholeAudit` changes only f keys under protocol 5, which allows no more. A model that did not write that found it as strict: protocols 3 and 4 still change all.
- The simulator's listed scenarios give one seed in eight to protocol 3, one to 4, and the rest to 5. `TestNoReadIsForged` stays on protocol 3, whose messages it requires.
- `test/check` expects format 5. The script of bug 104 keeps its clocks fast for 18 s, since validators now sit out 3.
- The validators' test cluster has no timer finer than a microsecond.
- A model that wrote neither change read `TestMutualTLSThroughRenewals` and the planted bug `writer-forgets-logged-keys` against e0575b3, and found both as strict.

## Large answers

- `TestAReplayAsksEachSilentSourceOnlyOnce` is **less strict** in one respect: it counts only the replay's requests, where it counted every validator's. After the fix of bug 117 the old count was five, against three allowed.
  A trace showed three of the replay's, one for each silent source, and two polls of a validator that was not behind. Such polls go to random peers and pass over nobody, so the old count held only while they missed the silent.
- `TestLargeUpdatesComeThroughANarrowLink` was an expected failure. Its link now shows arriving bytes, is shared equally, and can break. Its sizes are the same, and its limit is 20 s for 30.
- `TestOnePortThatOverstatesItsHeightStopsNoLookUp` was one too. Its validators now state their height, and those of the audit's tests send blocks in the bulk lane, as real ones do.

## Copies and rot

- `TestAPageThatIsDamagedEverywhereIsJoinedFromItsRemains` finds its damage by a read, where it waited for a patrol. A patrol now mends that page from its blocks, so the test would not reach the joining.
- The tests that need a second log give each copied folder a true stamp, as a snapshot has, where they deleted the stamp. A copy without one is now doubted.

## Fences and revoked tokens

- `TestARevokedTokenSubmitsNoMoreReturns` required that the 256 bundled returns of a revoked token are paid, which is bug 304. It now requires that no more than those are.
- In `TestInstantPayments`, a camt.029 that got `AG09` was required to take effect when the same bytes came again, which is bug 416. It must now get `PDNG` first, and then `ACTC`.
- The scripts of bugs 110 and 113 show what is left of them, and their controls show what is fixed.

## Quiet consumers

- `TestAHistoryWithAHorizonAgreesWithAWholeOne` required 410 just below the floor, even where no event was missed. It requires it just below the last forgotten event, and `TestAConsumerThatHasMissedNothingGoesOn` checks both sides.
- The test of a webhook's cursor without notes required that one which had sent events stay where it was. `TestACursorWithoutNotesPassesNothingThatWasNeverSent` requires that it go back to its last message.

## A second reading of the changes since e0575b3

These verdicts are a model's, which wrote none of those changes. It wrote the tests in the last column.

| Change | Verdict | Now |
|---|---|---|
| Bug 273: `TestALastBlockThatRotsAfterAnotherStartCanBeSealedAgain` | Its old demand was unsafe, and it is stricter about the store. But it was **less strict** about its purpose: no test showed that the log goes on | `TestAStallEndsWithoutALostLastBlock` does, and fails with either half of the fix taken out |
| Bug 482: `TestAnArchiveOfProtocol3DropsNothingUnlessItIsTold` | As strict. It keeps its four checks and adds one. Its made-up requests are those of `catchup`'s pruner, by reading | |
| Fixtures that name an owner | As strict. Only their preparation changed, and a missing owner is a new case of `TestAJournalOfUnknownOwnerVouchesForNoVotes` | The sources of `TestEmptyValidatorFetchesImportedProfiles` also get a stamp, since they never voted without one |
| The simulator's protocol by seed | The counts, bounds and required events are the same, but protocol 3 has an eighth of its seeds. It was **less strict** for chosen seeds: most regressions left the protocol on which they failed, and seed 1 ran only protocol 4 | `TestRegressions` and `TestRareScenarios` run each under 3 and 5. `TestFullSize` still runs only 4 |
| The simulator's switches | **Less strict.** Two tests went from protocol 3 to 5, and never from 4, where e0575b3's networks are | `TestAPowerLossAtEveryWriteOfTheSwitch` and `TestNoTransferWaitsTwoSecondsInAnUpgrade` begin with both. Only tests of real processes switch to 4 |
| One machine for a joiner that was refused; narrow downlinks; `TestNoReadIsForged` | As strict, or stricter | |
| The test cluster's microsecond | As strict for every limit, of which the finest is a millisecond. A validator that asks to be woken each nanosecond no longer shows as a hang | |
| "Copies and rot" | As strict. The joining keeps every check, and the deleted stamp is a new case of `TestOldCopiesDoNotStartTheLogAgain` | |
| "Fences and revoked tokens" | As strict. The upper bound of 256 is the same, and the lower was the bug. The camt.029 must still end as `ACTC`, though it takes one more copy | |
| "Quiet consumers" | Stricter. Both old requirements were the bugs, and the boundary is now checked from both sides | |
| Not listed: `banks.receive` matches whole values; `TestAFleetOutgrowsNoRosterThatIsStillTrusted`; `TestALeaderThatTakesNoBookingsCannotSlowItsLane` | Stricter. The last must now pass at its old rate | |
| Not listed: the black-box scenario `fast-clocks` is expected to break three promises | It must break exactly those. A miss of them for another cause would pass | |

## Made as strict again, a second time

| Test | Now |
|---|---|
| `TestAnAnchorNeverGoesBack` | Its deleted last step is back, and passes. It reads the anchor as a start does, since the later date waits in a second file |
| `TestAReplayAsksEachSilentSourceOnlyOnce` | It counts every validator's requests again, against the same three. It passes over only another validator's poll whose true answer is empty |
| `TestASecondTryThatIsSpoiltIsFollowedByOneWithoutBatches` | Its old workload is `TestACommitteeThatSwallowsSecondDraftsIsBenched`, which passes |
| A complaint of a refuted leader | The old limit is `TestARefutedLeaderGetsAComplaintAtOnce`, and is **expected to fail** |
| `TestEachTimeoutEarnsItsPlace`, for `Aggregator` | The old row is back, and is **expected to fail**: 321 ms against 329 |
| `TestComplaintsCannotKeepAnAggregatorBusy` | The further callers are bounded by the time that has passed, which allows one |
| The whole order of the seal's successors | `TestEverySuccessorCanGetAComplaint` |
| The plot `certificates-of-views-that-are-over` | A copy varies its calls' views |
| `spec/turns.m` | It also runs with three honest validators, for one height |
| The event `feed_restarted` | `TestAFeedWithAnotherProcessorsCursorStartsAgain` |
| The searching liar | Its old plots also run under protocol 5, and `TestALeaderWhoseHeadersHaveAFalseVersionIsReplaced` edits a version |
| Receipts under protocol 3 only | Three of the four also run under the latest |
| A load host that gives up | One idle second no longer hides it: `TestOneIdleSecondHidesNoHostThatGaveUp` |

## What is still less strict

| Test | Why |
|---|---|
| `test/check` after a lost key, `iso-scheme`, the judge's count of claims | The old requirement is bug 113, whose script is an expected failure |
| `stranded` | The old requirement would have a validator trust a thief |
| The slow rows of `TestAReplayGainsOnTheLogAndFasterBesideBriskHeights` | The old and the new requirement exclude each other |
| The guards of `TestAWipedValidatorFetchesWhatItsArchivesLack` and `TestAnyMixtureOfDamagedBackupsIsRightOrRebuilt` | The old ones fail on right behaviour, by chance. Their checks of the promise are the same |
| `TestAGatewayGetsThroughManyEntriesFromBeforeItsHorizon` | It runs only under protocol 3. It takes minutes, and a second run was not tried |
| New plots of the searching liar | They begin with protocol 3, and never edit a version or `NewOperators` |

## The soak

- Its load was made to close a connection after 10 idle seconds, since those that a pause leaves count as the gateway's files and goroutines for two minutes.
- The heap of its gateway without a horizon is an expected failure, for a gain of up to 4 MiB (bug 127).

A second reader found the second as strict, since the limit stays and a larger miss fails. The first changed the workload, and was undone. So a long soak can fail on those counts.

## Black-box scenarios that copy folders

Copies no longer vote by themselves, so `power` and `retired` did not reach their faults. No limit has changed.

- `power`, `sick-disks`, `storm` and `coded-power` move their validators to new disks one at a time, where they moved all at once.
- `retired`, `only-thief` and `audit-fork` start their copies with `--trust-journal`. The last now also requires that they vote.

Each passed once with seed 1, and so did `full-disk`. A second reader found these changes as strict, and so the stamps of `TestEmptyValidatorFetchesImportedProfiles`: they touch only the setting up.

## A third reading

Another model, which wrote none of these changes, read them. It did not run them.

| Test | Verdict |
|---|---|
| `TestAHistoryWithAHorizonAgreesWithAWholeOne` | As strict. It requires 410 at the last cursor that has missed an event |
| `TestARevokedTokenSubmitsNoMoreReturns` | As strict about the upper bound. It accepts any number up to 256, so it does not guard the fix of bug 304 |
| The recalls of `TestInstantPayments` | As strict about the outcome. It sends copies until one is taken, and does not bound their number |
| The soak | Its limits are the same, but it is **less strict** in effect. One heap may gain 4 MiB as an expected failure |
| "Copies and rot" | The joining is as strict: only its preparation changed. The deleted stamp is a case of `TestOldCopiesDoNotStartTheLogAgain`. The tests that give stamps were not read |

## The pool of large bodies

`TestLargeBodiesAreBoundedWithoutALengthAndAcrossTokens` requires the exact counts of a pool of 96 MiB, where it had those of 80.
Another model found it as strict. A token may hold as much as remains free, which gives 6, 3, 1, 1 and 0 bodies of 8 MiB. The test fails with a pool of 80 MiB, of 112, and with none.
The product's bound did grow by 16 MiB: 96 is the least that leaves a lone token its documented 48.

## A wiped validator that replays

`TestBadDisksUnderLoad` failed once, since its wiped validator replayed all 94 blocks before a restoration began. That validator must still pass every check, and is then wiped again until it has restored a checkpoint,
as in `TestAWipedValidatorFetchesWhatItsArchivesLack`.

## Blocks below lost ones

`TestBlocksCountOnlyFromPeersWhoseKeysAreStillInForce` replaces the test of which roster judges a seal, since [no seal is believed there any more](bugs/bug-107-blocks-below-a-lost-one.md). In both, all three peers forge while the validator is cut off.
The former test had all three go on forging under their new keys, which is more liars than that roster allows. Now one does, and the others give nothing. It also requires that the true blocks come afterwards.

## A fourth reading

Another model, which wrote none of these changes, read them.

| Test | Verdict |
|---|---|
| `TestAnAnswerOpensAFenceOnlyForItsOwnPayment` | Stricter about final answers than the expected failure that compared the names of fences. That one also demanded that the other payment's answer meets no fence. It still does, and gets `PDNG` once, which is now allowed |
| `TestBlocksCountOnlyFromPeersWhoseKeysAreStillInForce` | Stricter within the fault model. **Less strict** beyond it: three liars of four, with keys that are in force, could now fill the hole |
| `TestEmptyValidatorFetchesImportedProfiles`, `TestBadDisksUnderLoad` | As strict. Every try must pass every check, and one of four must restore |
| `TestLiarsCostTimeButNoAnswer` | As strict. Each network is judged as before, and only the number of tries for one in which liars get to act has grown |
| `TestOldCopiesDoNotStartTheLogAgain`, and the operators' amendments | As strict. They only wait for what they had assumed |
| The echoes of bundles | Stricter: at least as many are sent again |

## The count of syncs

`TestOperatorsPort` required exactly one fsync, but a validator also syncs what has waited for 250 ms. A pause of 300 ms between its first two blocks failed it.
It now allows one more for each 250 ms that it has taken, so an ordinary run must still show exactly one.

## Tests of real processes that assumed an order

[Bug 610](bugs/bug-610-tests-that-assumed-no-laggard.md) lists these changes. No limit on the product has changed. `TestLiarsCostTimeButNoAnswer` may try 16 networks, where it had 8, so it would notice less if liars were deposed sooner.

A model that did not write the change to `TestBadDisksUnderLoad` (d79a3ef) found it **as strict** about the promises. The first wipe must still distrust its journal and serve the whole log, and a restoration is still required.
It tests less in one way: after a replay, the restoration no longer comes while the other validator is on an old disk. That was 1 run of 8.
In the setting of `TestAWipedValidatorFetchesWhatItsArchivesLack`, all of 120 wipes restored.

## A fifth reading

Another model, which wrote none of these changes, read them.

| Test | Verdict |
|---|---|
| The black-box check's spare ports | As strict. Only the setting up has changed |
| The two tests of a stray segment | As strict about a segment that takes another's place. The draws that they now pass over were other cases. Each passed 200 more runs |
| `TestOperatorsPort` | Stricter within 250 ms, since the old text also matched 10 syncs. A slower run may have one more for each 250 ms, as the product may |

## The two tests that time receipts have the disk to themselves

*That stage has gone, and their limit is now [in simulated time](whole-programs-in-simulated-time.md).*

`TestLeadersAreReplaced` and `TestDeadCommitteeIsFencedAndOthersStandIn` are unchanged, and still run together on eight cores. CI now runs them while no other stage does.
Their one failure in CI was the product's ([600](bugs/bug-600-a-past-outage-kept-deadlines-long.md)). But afterwards two separate networks once stood still for 1.6 s at the same moment, on a busy machine.
The shared disk is the likely cause, and that was not proved. It costs CI about 20 s.

A second reader found the tests, their limits and their cores the same, and ran the stage by itself. It is **less strict** in effect: CI no longer times receipts beside a busy disk.
The same reader found `TestWatchingTheFullFleetIsCheap` as strict after [632](bugs/bug-632-a-count-ended-on-a-tick.md): its periods are 1 ns earlier, with the same limits.
So are the mesh's tests after [633](bugs/bug-633-a-stopped-validators-port-was-taken.md), which changes only one validator's address.

`TestSlowSealsDoNotLengthenTheWaitForALostSlot` froze two members, which mostly spoilt a header and lost no slot. So it timed a second try, and missed its 500 ms in 3 of 16 seeds whatever the fence did.
The two now withhold only their committee's votes, and the limit is 400 ms. In 16 seeds a round waits 236 to 321 ms, and 636 to 712 ms without the rule that it tests.

`TestOneCommitThatNeverComesCostsUnderASecondAndNoLeader` was deleted with the design that it was written for. A second reader found that it passed without that, and it is back. One of its seeds then took 1.002 s, so its limit of a second is listed as an expected failure, with a ceiling of 1.1 s. A third reader found that **less strict**: any seed may now take 1.1 s. The original passed until a0c65fe7, where one seed gained 50 ms and another lost 50.
The same reader found the rules of test/check as strict or stricter, and its coverage thinner: two seeds in three never audit a third of the validators, and one in three never wipes processor 0's gateways.
`TestItTakesSeveralCommitteesThatAreAVoteShortToCutAnEpoch` replaced TestItTakesThreeCommitteesThatAreAVoteShortToCutAnEpoch, which is removed, since protocol 7 asks for two. A second reader found it as strict.

## The collector's pace, and the black box's deposits

`TestMoreCoresAndMoreGarbageDoNotEnlargeAHeapOfMemos` demanded a small heap at any rate of allocation, which [starved a busy gateway](bugs/bug-1400-the-collector-starved-a-busy-gateway.md). It is **less strict**: it now demands that only while the collector needs at most a core.
`TestAGatewayAtTheInstantPeakFitsInItsMemory` keeps the rest, as an expected failure. A second reader found nothing that capped the limit once it gave way, or that pinned what a core scans. The tests now do both; none checks that `Limit` reads the runtime's figures rightly. `TestOnlyABusyProgramGathersMoreGarbage` has the figures of 5151f1b8's pace again.

The black box's judge took a tagger's deposit for an entry that nobody had sent, unless its processor had sent ISO 20022. A first memo in JSON makes one too, as the manual says. A model that tested the core found that, and wrote the change.

`TestServedUpdatesCountAsWork` drew its liars from seed 7640449, and one more kind of message changed what every seed draws. It now plays the very plot that the seed drew before, from a file, with the same limits.

## Two tests of the gateway

A model that wrote neither change read them.

| Test | Verdict |
|---|---|
| `TestNothingIsSubmittedForWhatIsOnlyAskedAboutOrMustWait`, for [1440](bugs/bug-1440-pay-took-a-doubt-for-unpaid.md) | As strict. Three fixtures now say that their keys were looked up, as a gateway's facts do after every look-up that succeeds, and they demand what they did. Without the rule for a faulty or fenced transaction, those two fail. The state that they had before is in `TestWhoeverOnlyAsksIsToldWhetherTheLogMayHaveATransaction`, which checks only its status |
| `TestAPeriodThatTheHistoryHasWholeWaitsForNoLaterBlock`, for [862](bugs/bug-862-a-standby-refused-reports-that-it-had.md) | Stricter. The case with a horizon was an expected failure, and must now pass within the same 2 s. It fails without the fix. The new case of skipped blocks is excused only for a wait, and for no other error. Eight runs of eight passed |

## The processors' word in the tests of retired keys

The fixture of `catchup/retired_test.go` had processors name the victim's height with the present time, which no header of that height has. Since [1504](bugs/bug-1504-a-new-log-vouched-for-the-lost-one.md) that is a sighting of another log,
so the victim never resumed. They now name that header's own time, and every limit is the same. A model that had not written the fix found this, and proposed the change.
A third model found it as strict.

The keeper in `writer/second_log_test.go` now ignores a seal that is no higher than its own, as the real one does. The test of [1453](bugs/bug-1453-a-deputys-lost-seal-was-overwritten.md) needs that and the fix to pass. That model found it as strict too.

## The independent check's second blackout

CI failed at 059d0fd1 with a seed that had passed an hour before. The check's second blackout struck 0.4 s after the gateways had become current, and the fleet then waited for good: the open part of [1507](bugs/bug-1507-two-more-blackouts-that-wait.md).
**The check is unchanged, and can fail so again.** The halt did not come in five more runs of that seed, nor in 48 second blackouts that were aimed at it.

[A patch](after-the-last-ci.patch) notes that halt as an expected failure after 20 s, and gives the waiver. It was not kept, since it is looser: it excuses any loss of the gateways' say in a second blackout, and its patience begins up to 20 s later.
The same patch has three other changes on which no whole run of CI has passed: a fix for [1501](bugs/bug-1501-pay-believed-a-gateway-that-missed-an-order.md), a mended test of it, and a test of what is left of [1503](bugs/bug-1503-an-abandoned-issue-outlived-an-order.md).
