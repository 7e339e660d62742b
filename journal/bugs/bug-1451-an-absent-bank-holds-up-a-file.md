# 1451: one absent bank holds up every wave of `pay` (open)

Date: 2027-01-10. Commit: 1735a326. Status: current.

**Found by** a model that ran the scripts of old bugs. One row in 100 of a pain.001 went to a bank that was down. The other 792 rows took 140 s, and 1 s when that bank answered. 5151f1b8 does the same.

**Cause.** A wave is at most 100 rows in the file's order, and begins once all of the last have ended. A hold for an absent bank ends only at the time limit. No row gets a wrong result.

**Open.** No fix was built, since none of these is small enough to be safe without a tester:

- Going on while a wave's holds are open needs a pace for each bank that has no waves. A hold that is sent too early lapses, and has spent its identifier.
- Longer waves put more holds under way at once, which a payer's quota may reject, with the same loss.
- Sending that bank's rows last breaks the file's order, by which `pay` finds the rows of an earlier run.

**Expected to fail.** `TestABankThatIsAwayHoldsUpAFileOnlyOnce` takes 160 s of simulated time, where it allows 40.

**Cost.** None, since nothing has changed.
