# 116: the repair of a large state, on one machine (open)

Date: 2027-01-09. Commit: 2e56cfb. Status: current.

*The pacer has since given way to [one budget](../one-budget.md), with which the test below passes.*

**Found by** a model that measured the fleet.

**How it showed.** In [the run of 40 GB](../forty-gigabytes.md), none of 30 wiped validators was complete after ten minutes. Bugs 117, 261, 262 and 266 may have been among its causes, and are fixed.

**What was run.** Sixteen real validators shared four cores, with six million accounts and 1.5 GB of coded profiles, which took 13 GB of disk. One of each committee was wiped, at 10,000 transfers a second.
All four voted within 6 s, and were complete within 53 s. The 10 s after the wipe had 9,897 a second, the longest wait was 0.8 s, and no answer was missing or wrong. A run with four million accounts took 6 and 36 s.

Those balances had only 48 MB. So at commit d8706a7, four real validators and the load shared two cores, with all 150 million accounts and no profiles. One was wiped 10 s after a checkpoint, at 5,000 transfers a second.
It restored 1.2 GB of balances and 2,986 blocks in 40 s, voted after 53 s, and was complete after 55 s. In eight minutes the longest wait was 1.7 s, and no answer was missing or wrong. That was one run.

**What that leaves unshown.** The profiles were a twenty-fifth of 40 GB, and the load at most a twentieth of 200,000 a second, so little had to be replayed. No run had both the balances and the profiles.
There were no liars and no distances, and at most four validators were wiped together. Nothing here shows that the large run would now meet its targets.

**Test.** `TestAWipedValidatorOfFullSizeVotesInTimeOnABusyMachine` is expected to fail. It gives the real pacer the full sizes beside 200,000 transfers a second: the balances and the log since take 149 s at best, against a target of 90.
It shows only that part. No test has the repair of 40 GB of shares.

**Cost.** None, since this entry changed nothing.
