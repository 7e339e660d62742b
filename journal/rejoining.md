# Rejoining by a sealed nonce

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
  epoch. The seal, whose instances are one height long, is not affected; see ARCHITECTURE.md's known limits.
- After a blackout nothing is sealed, so validators must still poll peers and trust their journals. At first they
  polled only neighbours, which in a 4 × 4 network are fewer than a quorum, and resumed over more than a second, with
  fences and view changes. They also kept the timers that had run while they waited, and fenced their first round.
