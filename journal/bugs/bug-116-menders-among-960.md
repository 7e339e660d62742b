# 116: among 960, menders still decode each volume about a dozen times

Date: 2027-01-10. Commit: e79af60b. Status: current.

*The cause and its fix are in [a later entry](bug-116-a-full-mender-forgot-what-was-in-use.md). The wait was the lesser part.*

**Found by** a model that read the counters of one run of 960 validators with 40 GB, of which 240 were wiped among liars. It had [the longer wait for menders](bug-116-one-slow-mender-made-all-slow.md). None was `complete` when the load ended, after 330 s.

| Seconds after the wipe | 106 | 166 | 226 | 286 | 346 |
|---|---|---|---|---|---|
| GB of shards that the 720 others had taken in, as menders | 61 | 163 | 277 | 389 | 511 |
| GB that the 240 had taken in; their shares are about 120 | 37 | 85 | 136 | 185 | 247 |
| Shares that the median one still lacked | 1,240 | 854 | 674 | 484 | 217 |

**What the counters show.**

- Copies from twins were quick. An early validator went from 1,694 missing shares to 417 in a minute. It needed four minutes for the rest, which is about the part that has no useful twin.
- A volume has 21 MB here, and there were about 1,850. One decoding of each would take in 39 GB, so the others took in thirteen times that. False shards and readers' gatherings are some of it.
- From 166 s on, the fleet took in a flat 2.7 GB/s, whatever was left to do. So the holders' budgets were the limit, as they had been among 240.
- In the end the wiped decoded for themselves. That early one fetched 290 MB for 18 of its last shares.

**The cause, which is inferred.** That run did not record requests to menders, or their refusals. A mender took in 2.6 MB/s, so one volume took it 8 s, and four at once took 32 s. An asker waits 16 s, and then goes on to the next.
That is the same spiral as among 240, where a volume has a quarter of the bytes and the same wait was enough. A mender here also holds only four volumes, where it holds 16 there. It declines while all four are busy, and forgets one as soon as a fifth is wanted, while the askers were spread over the whole range.
An audit's gatherings queue at the same holders, which would explain why it read 35,000 entries a second during the repair, and 340,000 after it.

**The attempt.** The wait had been chosen with 240 simulated keepers only, and that was the mistake. The simulation then ran with 960, 120 volumes, and a quarter of the processor time for four times the bytes. Each figure is one seed. The real fleet took in over six shards for each lost one.

| Liars | Shards for each lost one, with a wait of 16 s | Of 64 s | The slowest repair, with 16 s | With 64 s |
|---|---|---|---|---|
| False | 4.7 | 3.0 | 230 s | 226 s |
| Silent | 3.3 | 1.9 | 324 s | 383 s |

So a longer wait saves 40% of the bytes and no time, and is slower among silent liars. It was not taken without a run on many machines. These were not tried:

| Change | What it would cost |
|---|---|
| A mender says at once that it has taken the request, and is then awaited for as long as a volume of that size needs | A message. A liar can say so too, once for each asker |
| A mender keeps decoded volumes on its disk | A few hundred megabytes for some minutes |

No test shows this, since one such simulation takes over a minute. It is `crowdedRepair` in package `shares`, with 32 committees, 0.00625 of a thread, and urgent repairs that begin within 30 s.
