# The 40 GB case and a blackout, on a cluster

Date: 2027-01-10. Commit: 20c686d4. Status: current.

**The questions.** One machine cannot hold 240 validators with 150 million accounts each, so these need a cluster:

1. With the changes to repair, does a wiped quarter meet its targets among liars, and what is each validator waiting for if not?
2. Where do the seconds go between a blackout and the first receipts?

Both ran first on 240 validators, on 60 machines of two cores.

Only 960 can then show whether the targets are met. There a lane has eight committees, where one that loses its quorum here leaves its whole lane to one other, and audits gave up only at that size.
