# Whole programs in simulated time

Date: 2027-01-09. Commit: d5f7bcb0. Status: current.

**Problem.** Tests of gateways waited for real horizons of 3 to 30 s, and some excused a wrong status on a slow machine. Others limited a real wait, and two of those had all of CI's cores to themselves.
The simulator could not take them, since it ends below `client`.

| Seam | What runs for real | Verdict |
|---|---|---|
| An interface in place of the client's pool, with the validators' cores behind it | The client and the gateway. Following, receipts, quotas and forwarding are in `internal/runtime/node`, and would be written again | Not built |
| A global hook in package `dial` | Everything | Not built: a fault needs to know who has dialled |
| A dialer and a listener, given as options | Everything but TCP: TLS, BLS, the store and its disk | Chosen |

`internal/lab/memnet` is the network, and `internal/lab/memfleet` runs validators, gateways, clients and audits on it under `testing/synctest`. Nothing in them had to change but how they dial and listen.

**Limits.** Work takes no time, so these tests say nothing of speed, or of what is rationed by measured time. `Stop` closes a folder in good order. `Kill` undoes those last writes, but strikes only while the program is at rest. A held host's timers run on.
Goroutines run in any order, and keys are random, so a run cannot be replayed.

**Tests that changed.** Each keeps its limits and its workload.

| Test | Now |
|---|---|
| `TestLeadersAreReplaced`, `TestDeadCommitteeIsFencedAndOthersStandIn` | They check outcomes on real processes. Their 25 rounds are in `TestReceiptsHardlyStopWhileLeadersAreReplaced` and `TestReceiptsHardlyStopWhileACommitteeIsDead`, with the same 28 validators and traffic. The longest gap in 25 runs of each was 468 ms, against 1,250 |
| `TestLargeBatchesTravelAsShards` | It checks outcomes. `TestMembersRebuildLargeBatches` has the same rate, and requires the two rebuilders |
| `TestBenchAcrossHosts` | If a load host says that it has missed its start, the load is given a minute's notice. `TestANewClientIsWritingWithinEightSeconds` has the limit |
| `TestTheTrialOfASilentValidatorIsShort`, `TestAnAuditGetsLargeBlocksThroughANarrowLink` | In simulated time. The audit's other tests on that rig use the network in memory, with the real clock |
| `TestMessagesAndUndatedKeysOutlastAHorizonThatKeepsThem`, `TestAHorizonBoundsTheFolderAndRepeatsNoKey`, `TestEventsSayWhatNoValidatorGives`, `TestAGatewayWithAHorizonStatesNoWrongUETR`, `TestAGatewayWithAHorizonCountsTheReturnsThatItNeverSaw`, `TestARecallWaitsWhileItsPaymentCannotBeRead`, `TestACopyOfALargeRejectedMessageGetsItsFinalStatuses`, `TestCopiesOfManyRejectedReturnsGetTheirFinalStatuses` | In simulated time. Where they ran a command, they make its call |
| `TestTheReturnOfAnOldPaymentGoesByItsOwnKey`, `TestAGatewayThatStartsInAStallKeepsTheTimeLimit`, `TestAGatewayWhoseHeadersHaveAllBeenLateGivesAPaymentItsTime` | Likewise. A pause holds a host's traffic |
| `TestARetryIsNotRefusedBecauseItsPaymentCannotBeRead`, `TestAKeyIsLoggedOnceAmongGatewaysWithAndWithoutAHorizon` | Likewise, and stricter: a forgotten key is no longer excused |

The thirteen tests of gateways passed ten times each, at the lowest priority on a crowded machine. Once through, they take about 120 s of a core.

**What CI gives up.** It no longer limits a real gap in receipts to 25 rounds, which is how [600](bugs/bug-600-a-past-outage-kept-deadlines-long.md) was found. That bug has a simulated test.
The stage that ran alone is gone. That saves about 20 s, and not the minutes that were hoped for.

**Still on real processes** are the tests of gateways that crash, run commands or TLS, or need the previous release. `TestAGatewayGetsThroughManyEntriesFromBeforeItsHorizon` is one, and has a real horizon.
