# T5: buckets are not by a hash

Date: 2027-01-05. Commit: 0305e46. Status: current.

**How it showed.** ARCHITECTURE.md said that a bundle's bucket is "by a hash of identity". It is the sum of the processor's ID and the bundle's number (`ledger/bundle.go`).
The difference hid why a writer can stay in step with the rounds ([T1](bug-t1-tests-that-failed-by-luck.md)).
An independent review of tests that failed now and then found it.

**Fix.** The sentence, and not the program. No promise rests on a hash: a processor chooses its numbers, so it could aim at a lane with either. The sum deals a writer's consecutive bundles to the lanes in
turn, which fills a round's batches evenly. A hash would lose that, and change which batches are valid.

**Test.** `TestEveryBucketHasOneOwnerInEachRound` checks how consecutive numbers fall among the lanes.

**Cost.** None.
