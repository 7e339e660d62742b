# A quarter of the fleet catches up on 40 GB

Date: 2027-01-08. Commit: f4d771b. Status: current.

**The question, which takes many machines.** Can a quarter of the validators lose their disks and repair a coded state of 40 GB, among sources that lie and crawl, while the log takes 200,000 transfers a second?
Eleven copies of that state are 420 GB, which one of our machines cannot hold. The run had 120 validators, and not 960.

**The answer** was right and [too slow](past-runs.md#before-credit). We chose machines of one core for their disks. That was a mistake for the waits: a fifth of each core went to the machine's own work.

## What it showed

| Symptom | Cause | Change | What it gains alone |
|---|---|---|---|
| Where most of a region lied, a replay ran at 1.1 times the log's speed | It remembered only its last four sources, and preferred near ones. So it asked the same silent liars again and again, with a timeout that doubled | A source is passed over for 64 times as long as it kept the replay waiting | `TestAReplayAsksEachSilentSourceOnlyOnce`: at most 3 requests in vain, where there were 33. Of 15 wiped among 60 real validators, 14 voted within 22 s in one run, and 10 to 12 in eight runs before |
| Shares came at 20 a second, half of their pace | By reading: the pace was charged after each answer, so its pauses and the round trips added up | It is charged when the share is asked for | Not measured across regions |
| Validators that had rejoined fell minutes behind again, and went on repairing | `Current` stays true | Repair waits during a long replay | Not measured |
| In a trial on one machine, each change of epoch cost 3.3 s | Each new leader began at 640 KiB again, and batches were 1.1 MB | Leaders start from what half of the committees have ordered | `TestLargeBatchesFlowOnIntoTheNextEpoch`: the longest wait is 0.47 s, and was 1.52. Four real validators at a million a second lost their spike of 0.8 s at each epoch |

## Wrong guesses

- **That slow answers were the cause.** Passing over only slow and false sources gained nothing in three alternating runs. A trace then showed that the liars mostly said nothing.
- **That the stragglers were slow because they were liars themselves.** They were only in the liars' region.
- **A list of bad sources that is cleared near the present.** Validators then fell behind again. It is in the parent of b0a6fb9.

## What is left

- **Voting within 90 s is out of reach on half a core.** A validator fetches 1.2 GB of balances, the 150 s of log that their scan took, and up to 240 s more. That is 2 to 3.4 GB, at a pace of 18 MiB/s of which the log takes 5.3.
  More frequent checkpoints would shorten the last part, at a cost to every healthy validator.
- Each silent source still costs one timeout, and those double. Liars that answer quickly with one block are never passed over, and make honest sources look slow. No test tries that.
- Descriptors are fetched one after another, so a repair makes at most one share for each round trip.
