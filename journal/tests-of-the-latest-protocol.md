# Tests run the protocol that ships

Date: 2027-01-09. Commit: 57498d5. Status: current.

**The problem.** A `testnet.Shape` that named no protocol had protocol 3. A review counted 206 of 217 tests of the validator and 149 of 166 of the writer that ran nothing else.
So did the table of faults, every new plot of the search, and most tests of the store. `TestFullSize` had seed 1, which meant protocol 4. Some sixty tests named protocol 4 or 5 because it was the latest when they were written.

**Options.**

| Option | Verdict |
|---|---|
| Run every test under every protocol | Four times the CPU, in a CI that has two minutes to spare |
| Have each test name the latest | The next test would forget to |
| A shape without a protocol has the latest, and only a test of an old rule names one | Chosen. It follows `ledger.LatestProtocol` by itself |

`TestAShapeThatNamesNoProtocolHasTheLatest` and `TestEveryKindOfRunHasTheLatestProtocol` keep it so. `testnet.UnderEachProtocol` now counts up to the latest too.
Protocol 3 has the genesis without a date that its release wrote. The simulator gave each old protocol one seed in eight, so each new protocol would have taken an eighth from the latest. They now share a quarter, by a draw.
Giving them every fourth seed was wrong: `races` picks its liar by the same remainder, so the latest protocol never met one of four.

## What failed because of the product

| Test | Diagnosis | Outcome |
|---|---|---|
| `TestWhatIsSoundAndUnknownStopsAStartThatChangesNothing` | A waypoint of a later format did not stop a start, which went on to write in the folder. Folders of protocol 3 have no waypoint. Nothing was lost, since a scan stands in for it | The survey reads the waypoint |
| `TestAStandInDoesNotShieldACensor`, with the frugal sender | The censor led for 59 rounds, against a limit of 56. Of 30 seeds, 3 miss the limit under protocol 3 and 4 under protocol 6, with medians of 28 and 29 rounds and a worst of 88. So the one seed had passed by luck | Not mended then, and listed as an expected failure. It has [since been mended](bugs/bug-124-a-stand-in-shielded-a-censor.md) |

A member counts a bundle against its leader only once that has had five or six rounds to propose it. If the lane's other committee orders each alarmed bundle sooner, nothing is ever counted.
Meanwhile the victim's other bundles wait, up to 7 s in these runs, because that sender books them with the censor again and again. The library avoids a leader that loses bundles; how it fares here was not measured.
The first guess was protocol 4's pace, since six seeds were all slower under it. Thirty showed no difference. The second was that the sender tells a random committee, where the library tells the one that left the bundle out.
[With that mended](tests-of-the-latest-protocol.patch), 4 of 40 seeds still missed.

## What failed because of a fixture

| Tests | Diagnosis | Repair |
|---|---|---|
| 59 of the validator | The rig's drafts lacked the votes that a header names for its parent | They have them |
| Those of retired keys, in `catchup`, `writer`, `audit` and `console` | They replaced a whole fleet in one amendment, which the log refuses from protocol 5 on | `testnet.Handovers` makes the steps. `Sealer.Enact` and `Sealer.Switch` panic if the log refuses |
| `TestAnAggregatorMustSpeakForItsRow` | Its slots are all fenced, so the epoch was cut short at the eighth header, and it went on speaking for a row that had been drawn again | It begins in an epoch that cannot be cut, and checks that |
| `TestAFleetWithNoWorkingCommitteeLetsMembersRejoin` | The same cut seated reserves before some nonces were sealed. All voted within 5 s | Likewise, so that no draw helps |
| `TestBackfillYields` | A block whose seal the next one names counts as 32 KiB and not 152, so its pace allowed eight blocks a second | A pace for each kind, with the same count of requests |
| TestAManifestLeadsToNoForgery, since removed with the code that it tested | Ancestry leads past one withheld block, so no manifest was asked for | Four are withheld, and one under protocol 3 |
| `TestABlockThatNobodyHasHoldsUpNoOthers` | Its expected failure passed, since ancestry leads past the block | The latest must fill every other hole |
| `TestNoReadRestsOnAValidatorsWord` | A processor gets its part of a manifest, which the liar did not forge | It does, and the test runs under each protocol |
| `TestReservesAndRemovals` | An operator without validators signed | `Approve` asks the roster who counts |
| `TestADeadReserveIsNotSeatedAmongTooManyDead` | It never ended. The rig's reserves signed no seal, and a draw rightly does not count on those | They sign, and the wait is bounded |
| `TestAThousandEpochsAtFullSize` | The first draw moves nine members of a committee that begins with too many absent | That one draw may move more than eight. The other 999 may not |
| `TestAScheduleBeforeItsRosterCrashesNoClient` | It replaced the only committee at once | It replaces one of four, and checks that a new validator leads |
| Those of trust | They counted on a genesis that has expired, or on a period of 14 days | They say so |
| Those of a blackout or a jump of all clocks | Protocol 6 waits for processors, and the rigs had none | Processors consent |
| Two in `shown_test.go` | Under protocol 6 only a restart order overrides a client's seal | Each has a case for that, and keeps its own under protocol 5 |

## What passed and showed nothing

- The scenario `swapped-lock` released a lock in every run of protocol 3 and in none of a later one. Its second header kept the first one's pace, so nobody voted for it.
- `TestANewWriterWeighsWhatItsSourcesShow` had a twin amendment that the log refused. `TestASurvivorTellsALongHistoryInPieces` had a large one, and so missed its limit for another reason. A print at that refusal found both.

## Planted bugs

A planted bug must now be caught in a run of the latest protocol. The review expected one change in thirty to miss one, but it took that from [an entry](ci-in-twenty-minutes.md) that the scenarios `two-batches` and `lost-endorsement` had outdated.
Before this change the 100 bugs were all caught by seed 212 of the 20,000 allowed, and those two by seed 10.
None came after more than 17 failures of another kind, of the 100 allowed. But the new rule found four that only old protocols caught:

| Bug | Why | Repair |
|---|---|---|
| `late-rows-get-no-rival` | The remainder, above | The draw |
| `round-closed-before-it-is-due` | From protocol 4 on, the check of a header's pace refuses the same headers | It is planted in both checks |
| `past-credits-left-out` | Liars left the salts of the credits that they took out, which gave them away before the planted check. Under protocol 3 one sweep needed 5,016 seeds, so this was the luck that was left | They take the salts out too, here and in the unit tests, and some answers have no other lie. One seed in six now catches it |
| `manifest-taken-on-trust` | Only protocol 3 gives a processor a whole manifest | It names that protocol, and `part-taken-on-trust` is its twin for the latest |

Now all 101 are caught by seed 355, and after at most 11 failures of another kind. If the slowest is caught by one seed in a thousand, 20,000 miss it once in 500 million changes. That is an estimate from first catches, and no rate was measured.
