# 887: an audit gave up if every validator needed over 4 s for a coded block

Date: 2027-01-10. Commit: da21acf9. Status: current.

**How it showed.** A model that tested crowded machines gave 28 validators links of 4 Mbit/s. An audit ended with `the log is unavailable`, and an audit of one named validator then passed.
On 960 validators, all ten audits gave up during a repair. That this was their cause is inferred, and was not shown.

**Cause.** The audit waited 4 s, forgot the request, and asked another validator. The wait doubled only at a validator's second turn. So a patience of a minute bought fifteen waits of 4 s, and each validator that was left went on gathering, for nobody.

**Fix.** Requests stay open, and a late answer counts at once. The wait for the next validator doubles with every two that are silent, and trials of others grow rarer while none passes.
The audit has ten times its patience while most of those that it has asked are silent about the block, and yet answer a question that waits for nothing. An honest validator answers in the end, so liars cannot keep that up.

The real audit now passes in 26 s, for which 4 validators fetch 21 MB. That is one run. In simulation, twelve answers of 5 to 40 s each take 19 to 24 gatherings.

A client's fetches of profiles and old headers now remember when all validators are slow. With answers of 1.3 to 2.6 s, they asked five to eight validators for each thing, and now ask under two.

**Cost.** An audit of a fleet that runs, and never gives a block, ends after ten minutes in place of one. A validator that needs longer than that for one answer is still given up on.

**Tests.** `TestAnAuditWaitsForABlockThatEveryValidatorIsSlowToGather`, `TestAnAuditOutlastsAnySlownessAndMakesFewGather` and `TestFewAreAskedForOneThingWhenAllAreSlow` fail without the fix.
`TestSilentLiarsDoNotProlongAnAuditOfABlockThatIsNotToBeHad` and `TestLiarsCannotMakeAFetchPatient` bound what liars gain.

## Gateways that learn, and receipts

They succeeded, but made many validators gather the same shards. For one gateway to learn 10 MB, 19 validators fetched 92 MB. A receipt that took 3 s was asked of eight.

A learner follows two validators. It replaced all of them after 1, 2 and 4 s without a block, and tried another every second. Making only those trials rarer gained nothing: 16 to 20 validators, in three runs.
It now also keeps its sources while they say that they have the block, for up to 15 s. Then 9 and 15 real validators fetched 52 MB, and the gateway learnt in 22 and 25 s, against 26. Two lying sources can hold a learner for that long.

A reader of receipts now remembers when those of some age are slow everywhere, as the other fetches do. Twenty receipts of 1 to 3 s were asked of 94 to 169 validators, and are now of 40 at most. The first is still asked of up to eight.
The first form of that made a modest caller wait 4 s behind a greedy one's queue, which an existing test showed. A memory for each caller did not mend it. So a read is patient only while no other caller has one under way.

`TestALearnerMakesFewValidatorsGatherTheSameShards` and `TestOldReceiptsMakeFewValidatorsGatherAndHoldUpNoRecentOnes` fail without these.
