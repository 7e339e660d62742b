# Rejoining by a sealed nonce

Date: 2027-01-04. Commit: 3a231f8. Status: current.

**Problem.** A validator cannot tell that its disk is old, so at every start it must learn a height above which it has
certainly never voted.

**Options.**

| Option | Cost |
|---|---|
| Ask a quorum of others for their highest seal H, and vote from H+3 | 640 connections for each start; 600,000 when all 960 start. It also needs a rule for who may answer after losing a disk |
| The same, through aggregators | 960 × 640 signatures in a blackout |
| **Get a fresh nonce sealed, and vote above that seal** | Two or three messages, and about two rounds |

**Choice.** The nonce. A seal that holds it is younger than the start, so the argument is two lines and does not depend
on what anybody else remembers. The same mechanism gives clients a fresh seal for "not found" and for their first read.

Nonces travel in batches, not in headers, so that 32 leaders would have to censor one rather than a single leader.

**What I got wrong.**

- I thought that 32 leaders were protection enough. The simulator put a liar at the head of every committee of a small
  network, and nobody could ever rejoin. Members now watch a nonce as they watch a bundle.
- The nonce bounds the *slots* that a validator can have voted on, but a report for a new view binds it for the whole
  epoch. The seal, whose instances are one height long, is not affected. See below.
- After a blackout nothing is sealed, so validators must still poll peers and trust their journals. At first they
  polled only neighbours, which in a 4 × 4 network are fewer than a quorum, and resumed over more than a second, with
  fences and view changes. They also kept the timers that had run while they waited, and fenced their first round.

## Two gaps, first excused and then closed

The simulator found both, and for a time its checks excused them. That was the wrong way round: the checks were right.

**A forgotten report could fork a committee.** A member reports for view 2, loses its disk, sits out its window, and then
commits a later slot in view 1. Its old report still says that it holds nothing, so view 2 may decide otherwise.

| Option | Cost |
|---|---|
| Abstain for the rest of the epoch | A rollback cannot be detected, so every restart would cost up to a minute of votes |
| Ask peers for the highest view | The complaints that opened it may be known only to a liar |
| **Let a report vouch only for its own window, and beyond it keep to one's own commit** | One condition in `Permits`. At worst a slot is fenced |

The last is Tendermint's locking rule, used only where reports prove nothing. The scenario `stale-report` forks b7ceba8 in 100 runs of
100, and 1,000 seeds are clean with the rule.

**Nobody could rejoin while no committee had a quorum**, even though the fleet had one thanks to its reserves. Such a validator now
hails the seal's leader, and the header carries the nonce. I first put the list beside the header, with only its hash inside. But that
hash needs the batches too, so an aggregator could have changed the list unnoticed, and the voter would have blamed the leader.
In the header itself it needs no further checks. The directed test failed 600 runs of 600 before, and passes them all.
