# Seals open the rounds

Date: 2027-01-05. Commit: 2b577d9. Status: current.

## The problem

At ce3d5c5 the timetable offered 80 slots a second whatever became of them, and being late made more work. A late height lost its leader and its batches, and
those came back with new ones. On 960 validators a thaw of nine frozen members in each committee led to waits of 24 s with nothing wrong. With 28 validators on one core, almost nothing was logged.

We first reproduced it as cheaply as we could. At 8 × 30 on 60 machines, ce3d5c5 collapses after a thaw of 15 s: 1.2 million transfers were still unanswered when the run ended. In the cost model, seven times
slower machines or narrow links do the same. The model does not collapse on the thaw itself, since its replays and handshakes are nearly free.

## The options

| Option | For | Against |
|---|---|---|
| Leaders pass their slots while too much is unsealed (not built) | No change to the log's state | A passed slot drops its bookings, and fresh bundles then overtake old ones for ever |
| A smaller window (not built) | One number | Rounds that time has passed are skipped, so a slow fleet has no slot that can be reached |
| A window of bytes at each writer | Like TCP | 29% less goodput in [the prototype](pacing-prototype.md), and a lying writer ignores it |
| A gate 20 rounds ahead, and a timetable that slips | Ended the collapse in the prototype | Bounds no bytes, and was twice as slow when short of CPU |
| **The same, with a flight that follows what has been sealed** | Bounds both the slots' fixed costs and their bytes. Writers and auditors compute it too | A fleet that is slow for another reason than load loses capacity |

Shrinking the flight is better than shrinking only the batches, since a slot's signatures cost the same however little is in it.

## What was chosen

The last, in `internal/protocol/epoch/flight.go`. Around it:

- **One part makes every deadline**, from the lower median of the last eight batches' delays, the validator's own lag, and how long seals have taken. `TestDeadlinesKeepTheirOrder` holds
  them to their inequalities. Writing it found two that were false: a slow fleet could pass for one that cannot seal, and a usual batch could be fenced.
- **A leader refuses at once what has no room**, and tells writers a fair share. Before, it accepted and dropped, and the writer learnt that from the seal.
- **Members let prepared slots be sealed before they complain**, so that a change of view spoils no header.
- **An aggregator loses its row only to a standby that has done better.** With a third of the fleet frozen, the old rule replaced working aggregators by frozen ones at every height.
- **A peer's word that it has caught up carries its height.** A thawed validator used to answer old questions, and be taken back as a source.

The p99 in ms under the cost model, at 16 × 7, for seeds 1 and 2. The second column is the first version, with a flight of 24 rounds that aimed at 1 s.

| Trial | ce3d5c5 | First version |
|---|---|---|
| healthy | 326, 287 | 326, 329 |
| thaw | 2,400, 2,015 | 2,263, 1,706 |
| crowded (four times slower) | 2,732, 893 | 2,409, 1,809 |
| very crowded (seven times) | 27,841, never | 7,183, 10,273 |
| crowded for a while (ten times, for 3 s) | 7,043, 4,699 | 3,522, 3,564 |
| narrow | never, never | 9,137, 9,397 |
| All 18 trials, geometric mean, with "never" as 100 s | 1,812 | 1,287 |

    go test -tags long ./internal/lab/sim -v -run OneStress -stress "very crowded" -table.seed 2

Seed 2 of "healthy" differs because other validators lead. [Results 46](past-runs.md#results-45-to-47) has real machines.

## Tuning, and wrong guesses

- **The time that a flight should take** matters less than we thought. With 1,000, 700 and 400 ms, the mean over six trials was 2,798, 2,813 and 2,757. A gate of 16 rounds helped crowded machines and doubled one
  seed of "very far". We took 20 rounds and 700 ms.
- **What did matter was where a backlog went.** Writers put all of it into the first slots beyond the gate, so a few leaders sent huge batches, which were fenced and came back. Spreading it evenly, and waiting
  for a batch that has come about as long as a seal takes, brought "narrow" from 8,227 and 6,675 to 4,152 and 1,330. Without the spreading alone it was 4,751 and 3,236.
- **Counting every seal's time was wrong.** A height that had needed a new leader made the next dead leader take 1.2 s to find. Only seals of a first view count.
- **More time for a height with many rounds waiting** gained nothing (1,020 against 1,024 ms over four trials), and neither did calling the second try sooner. Both were dropped.
- **Keeping an eighth of the room for first bundles** made a steady load overflow. That reserve now lies above the room.

## What the full fleet showed

A quarter of the fleet agreed with the model, and we took that for the whole. [At 960 validators](past-runs.md#results-45-to-47) the collapses were gone too, but two things had become worse, and neither shows at the smaller size.

- **A healthy leader of the seal was replaced,** so the p99 of 13 healthy seconds was 1.0 s against 0.59 s. The logs of those runs do not say whether its deadline passed or voters withheld their votes. That is the first thing to find out.
- **Nine deaths in every committee cost 4.9 s against 1.5 s.** With 672 alive, 33 voters who withhold their votes stop the seal, and it takes 320 to depose its leader. The new leader had left out about four batches of dead leaders, so about half of the voters
  had reached the limit of wrongs. To have them vote after a pause would mend that, but a liar with a deaf successor could then keep the seal, so it was not done.

Validators that have fallen behind also gain only about 0.6 s in a second at full load. Until they are back, they count among the third that may be missing.

Two rows of the simulated table of faults that the old code met are now missed, and are listed in `internal/lab/expected`: the seal's leader freezing with 15 successors (a p99 of 1,381 ms), and the wipe (a gap of 1,072 ms).
Over four seeds, their first 4 s had a p99 of 776 to 1,644 ms and of 1,363 to 2,892 ms, so one seed says little.

## What was not done

The committee's commit still overlaps the seal. Undoing that would remove second tries and benches, and add a round trip and a check of every certificate to each transfer. It was weighed only on paper.

[The heuristics](heuristics.md) are no fewer. Replays after a thaw or a wipe still slow the validators that share a machine with them, for about as long as the replay lasts.
