# Who leads the seal

Date: 2027-01-05. Commit: b146759. Status: current.

*The seal no longer changes hands at each epoch, and a leader has [one deadline](bounding-liars.md). Successors now [call for complaints](faults-at-peak.md), and nobody probes them.*

## The problem

The seal's next leader was ranked by failures and attendance, as the log recorded them. But the seal's leader writes that record. By fencing the
slots of honest operators, nine liars could get those penalised, and so pass the seal among themselves for ever.

## The options

| Option | For | Against |
|---|---|---|
| Count only failures that a quorum has witnessed | Keeps bad operators away | Liars can still make honest validators late, so every ranking is a lever |
| Draw the leader from the epoch's seed | Nobody can plan for it | A leader can withhold its share of the seed, and so draw again |
| **A fixed order from the roster, operators taking turns** | Nothing to influence, and the penalties go | Liars and the dead lead as often as anyone: 9 epochs in 60 |

## What was chosen

The fixed order. Liars will then lead, so a bad leader must be cheap, and is judged by each voter from what it sees for itself.

- **Silent:** voters complain 250 ms after a seal is owed. The next 24 successors say that they are alive, so the dead among them are skipped in one step.
- **Unfair:** four batches left out, or second tries, within eight windows. To censor a bundle, a leader must wrong all of its lane's committees.
- **Slow:** the time beyond twice its predecessors' pace adds up as a debt, which drains at a thirty-second of real time.

On 960 validators, with nine operators slow, censoring, fencing and equivocating, the worst 10 s had a p99 of 1,081 ms, and the rest 512 ms.

## What the simulator's coalition found

Each of these let an adaptive liar censor without being replaced, and each has a rule and a test now.

- It benched idle committees for free. Only a second try may bench now, and that counts against it.
- It fenced a committee until that changed its view, after which the log did not know whose batches to expect. Members now show such a certificate to their columns.
- It sealed faster than complaints could be counted, since those die with their height. A voter that has had enough now refuses its next header.
- It stalled after each prepare phase, so that a successor had to seal its locked header, which named it as the next leader.
- It dated its headers ahead, and so passed its own delay off as the voters' execution. That allowance is gone.
