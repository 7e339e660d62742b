# The later roster wins, and resuming takes a quorum

Date: 2027-01-05. Commit: 2adf503. Status: current.

A review of the core found two wrong answers, both in rules that no model covered. Each now has tests that failed first, and a
model: [roster.m](../spec/roster.m) and [resume.m](../spec/resume.m).

## Retired keys

**The problem.** A head above a validator's own could be sealed by any former roster. One liar with a quorum of retired keys made a
validator at height 33 restore a forged checkpoint at 59, with a billion in one account.

| Option | What is left |
|---|---|
| Refuse rosters older than the validator's own | A validator with an empty disk still takes whichever head is higher, even after it has seen the true one. A false height also hides every true head below it |
| Refuse rosters older than the latest that is approved | Approval is not force. A liar could show a pending amendment, and the validator would ignore the fleet |
| **Refuse rosters older than the latest that has sealed a head** | A validator that hears only the liar takes the false log |

A later roster also resets the known height, and ends a restoration of another checkpoint. So an honest amendment can cost a validator
that is restoring one fresh start. A validator that has already taken a false log stops when a later roster contradicts it.

**What I got wrong.** I took that stop to be proof of a false log. The model showed that the keys of a roster between the validator's
and the present one can cause it too, until the validator has heard from the fleet. The same keys could give it a false log then, so the
stop stays, and its message no longer says which log is false.

**Not closed.** The blocks from which a client with a horizon starts are checked by their seals alone. So were those that
a validator backfills, [until later](bugs/bug-w8-retired-keys-and-validators.md).

## Witnesses

**The problem.** A validator resumed from its disk on the word of 40 peers. At 960 those can all be liars, so a backup that was restored
while the fleet ran voted twice. It then ignored the seals that held its forgotten votes.

| Witnesses | Who can make an old disk vote, while the fleet seals | Connections for each validator, in a blackout |
|---|---|---|
| 40 | 40 liars | About 60, which it has anyway |
| f+1 = 320 | 319 liars and one laggard; or 81 liars, if a quarter of the fleet is restored from backups of one height | 320 or more |
| **A quorum, 640** | Nobody, while liars and old disks together are at most 319 | 639 or more |

[Rejoining](rejoining.md) rejected 640 connections for every start. Here they are made only when nothing has been sealed for 1.2 s, by a
validator that could resume, and as fast as answers come. It asks the seats on either side of its own, which are asking it too. The question
no longer puts the nonce up for sealing, or each would reach every leader twenty times. What the handshakes add to a real blackout of 960
validators has not been measured.

**What I got wrong.** I thought that a quorum made an old disk safe among f liars. Its own earlier life counts towards the fleet's quorum
as well as its witnesses', so it is safe among f − 1. One run of the model shows the difference.

The check of later seals also tamed the simulator's liars: their honest cores saw the votes that the coalition had cast in their names, and
stood down. Only a test that requires its runs to reach a certain event showed it. Liars now run as with `--trust-journal`.
