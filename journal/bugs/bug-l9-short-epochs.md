# L9: with short epochs, liars held a transfer for minutes

Date: 2027-01-05. Commit: 0305e46. Status: current.

**How it showed.** About one seed in 2,500 missed the bound, with epochs of 0.8 s and many liars: `many-committees` 28653, 28054, 105636 and 107057, and `spoilers 110026`. After the first fixes, `many-committees 9900778` still did.
We found the first seeds in the simulator, and an independent review of consensus found 105636, 107057 and 110026.

**Cause.** Each epoch gave deposed leaders another turn, and an overdue bundle forgot its age. The last seed had another cause. One header had been sealed in two views. Voters who held the later seal passed over the
leaders between, and the others did not. The first were too few to depose those leaders and too many to do without, so each took a whole tenure.

**Fix.** Leaders stand in lines that last across epochs, and a bundle keeps its age ([the reasons](../bounding-liars.md)). A voter that passes over leaders shows its neighbours the later seal, if its complaints are not heard at once. A liar
gains nothing, since that seal proves that a quorum gave those leaders up.

**Tests.** `TestVotersComeToAgreeOnWhoHasHadATurn` and `TestADeposedLeaderDoesNotComeFirstAgainInShortEpochs`. The old seeds pass, but they play other runs now, so fresh ones count for more. At d2d816d, none of 20,000 failed:

    go run ./cmd/tidewater-sim check --seed 7000001 --seeds 20000

Nor did 14,000 at two earlier commits. At the second of those, two seeds missed the stricter target that allows nothing for a row of lying leaders of the seal (`many-committees` 6100981 and 6101019, with a dozen in a row).
There, 8,000 plots of the searching liar broke the published bound nowhere, and a stricter limit once, by 50 ms (seed 6204050).

**In doubt.** A validator that has just restarted does not know who has had a turn, and ignores a later seal. [The lesser attacks](../searching-liar.md#what-it-found-in-the-new-rules) that the search once saw were not tried again by hand, and its seeds
9712737 and 9712740 still leave waits twice as long, far within the bound, while the liars are shunned.

**Cost.** After a seal that has passed leaders, each voter may send it to its row and column once.
