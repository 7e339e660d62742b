# 610: tests of real processes assumed that no validator lags

Date: 2027-01-09. Commit: df370b0. Status: current.

**Found by** a model that read every test under `test/e2e`, after chance failures had refused two submissions. The product was right in each case.

**How they showed.** Plain repetition found none. So the tests ran twelve at once on seven cores, while one process of each was paused again and again, for up to 1.5 s.
In other runs most validators were paused together, for up to 2.5 s. Every wait and count was logged, to measure its margin.

| Test | Cause | Shown by | Fix |
|---|---|---|---|
| `TestTheRosterChangesUnderLoad`, `TestAnOperatorJoinsAndAnotherLeaves` | They configured a joiner from validator 0, as soon as the gateway had heard of the amendment from others | 1 of 2 runs of the first, with pauses | Wait until validator 0 has it |
| `TestEmptyValidatorFetchesImportedProfiles` | A replay of 88 blocks takes 0.4 s, and ended before the manifest came | 1 of 66 runs with pauses | Check the disk, wipe it and try again, by the function that two other tests use |
| `TestResubmittedTransfersAreLoggedOnce` | It sent every sixth bundle again, and required an eighth of the transfers. But an early bundle holds all that waited for the start | Shares of 0.143 to 0.178. With writers that began 5 s late, 0.121 | Also choose any bundle while the share is below a seventh |
| `TestLiarsCostTimeButNoAnswer` | A liar that is deposed at the first height never fences or censors | 4 of 27 networks, and 6 of 12 on crowded cores. At that rate, all eight fail once in 256 runs | Up to 16 networks. No arrangement of leaders foretold the outcome |
| `TestOldCopiesDoNotStartTheLogAgain` | It waited for validator 0's height. Another may have had no block in its copy, or no vote since | Reading only | Wait for each one's block and noted vote |

`TestTheRosterChangesUnderLoad` twice saw blocks "without a quorum". Those had one: the pausing script had woken a validator that the test had paused.

The quick tests of stored folders, vectors and two guides also pass with the clock 14 hours, 42 days and 417 days ahead.

**Margins that are left.** Each needs a stall of seconds, or a laggard of minutes.

| Test | It fails if |
|---|---|
| Those that use `Status` without looking for nil | A status port is silent for 3 s |
| `TestHoldsAndTheirQuotaOutliveLostMemoryAndDisks` | Two commits take 5 s |
| `TestBenchAcrossHosts` | A load host needs 8 s to connect |
| `TestABlackoutAfterAStallEndsInSeconds` | It takes 18 s, where 3 to 7 were measured |
| Amendments that need every validator's answer | One is behind the gateway at each call of the roll for 2 minutes. A call asks only once, and counts whoever lacks a block as absent. With endless pauses, `TestTheProtocolIsSwitchedUnderLoad` once failed so |

**Cost.** `TestOldCopiesDoNotStartTheLogAgain` takes a few seconds longer.
