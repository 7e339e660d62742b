# The 40 GB case and a blackout, on a cluster

Date: 2027-01-10. Commit: 20c686d4. Status: current.

**The questions.** One machine cannot hold 240 validators with 150 million accounts each, so these need a cluster:

1. With the changes to repair, does a wiped quarter meet its targets among liars, and what is each validator waiting for if not?
2. Where do the seconds go between a blackout and the first receipts?

Both ran first on 240 validators, on 60 machines of two cores.
