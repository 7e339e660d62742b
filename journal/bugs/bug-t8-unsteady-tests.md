# T8: a console missed a replaced log, and other unsteady tests

Date: 2027-01-08. Commit: 9e1460c. Status: current.

**How it showed.** In CI, `TestARunningConsoleSaysThatTheLogHasBeenReplaced` waited in vain for the verdict. The log ended at position 2, and in twelve traced runs the payment is the third, so it had been lost.
The test then passed 100 times of 100.

**Cause.** The console was wrong. Two status ports must contradict what they have shown, and it heard one a second, while it showed new blocks five times a second.
So it could miss the loss of a log that had lasted under two seconds. The test's ten blocks usually take over three, but after one restart eight came in 0.4 s.
With the disks restored as soon as the payment was shown, the console missed it in 19 runs of 20.

**Fix.** While a browser watches, three witnesses are heard before new blocks are shown. It then missed none of 21. Hearing all five, with or without a browser, broke the limits of `TestWatchingTheFullFleetIsCheap`.

**Test.** `TestNoLogIsShownTooBrieflyForItsLossToBeNoticed`. The test that failed is unchanged.

**Cost.** 15 more small requests a second, while a browser watches. Without one, the loss of a log's last two seconds can still pass.

**Other tests.** Those with processes, sockets or clocks ran 4,545 times, ten at once on ten cores, and none failed. With 26 networks at once, 3 of 596 runs did:

| Test | Cause | Change |
|---|---|---|
| `testSettlementAccounts` | It accepted a payment through one gateway, and read the balances from two others, which may both lag | It first requires the payer's gateway to report the acceptance |
| `TestLeadersAreReplaced`, `TestDeadCommitteeIsFencedAndOthersStandIn` | Their 28 validators had under half a core in all, and receipts stopped for 2.3 and 1.3 s, against a limit of 1.25. On three cores, the longest gap of 36 runs was 0.51 s | None to the tests. CI gives them cores of their own |

To look for more reads like the first, half of all clients were made to hear everything 120 ms late. That broke no test.

In a later crowded run, `TestTheConsoleInABrowser` found a second fault of the console. It stored a validator's height before it had that validator's blocks, and meanwhile could not tell where the log ends.
Hearing the witnesses made that moment longer. Both are now stored in one step, which `TestTheEndOfTheLogIsKnownWhileNewBlocksAreRead` requires.
`TestLeadersAreReplaced` failed there again, at 1.5 s.
