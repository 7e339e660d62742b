# Cut epochs, replays, the backlog and the floor, as a tester met them

Date: 2027-01-10. Commit: 556ba444. Status: history.

**Problem.** Four changes were new: an epoch is cut for lost quorums, a replay reads from its own machine, the backlog is counted once
for each seal, and the floor of a return rises with time. A model that had not written them tried to break them. It found no wrong answer.

**On real processes,** on one machine, each with an audit of every answer:

| Trial | Outcome |
|---|---|
| 12 committees of 4. Two members of each of three die; later of four, with a blackout 4 s after. An amendment is logged before each, and some return wiped | Both epochs were cut, after 46 and 41 of 200 rounds. Every committee then had a quorum, and the next epoch ended on time. All validators had one plan |
| The same deaths under protocol 5, half of the fleet running 537f0ad | No cut. The programs then swapped disks, and both audits gave one hash |
| That fleet at twice its capacity, and on two cores at over four times | No cut, although all 12 committees were stalled at one time |
| A return after 15 s at 30,000 a second, while the other validator of its machine is frozen or stutters | 2.9 and 3.1 s, against 2.6 |
| Returns beside one or three busy loops on their core, at up to 60,000 a second, one of them wiped | Voting after 12 to 18 s, with normal priority |
| The rows die, lie, wipe and twice of `faults.sh`, with 4 committees of 7 | None missing or wrong. The p99 was still 3.8 s from 10 s after the overload. The disk was shared and busy; the cause was not found |

**One run failed.** With the 48 validators and the load all on two cores, the load was sent up to 51 s late, and 1.07 million transfers were
unanswered when the drain ended. The log was still moving. Protocol 5 only just finished the same run. With the load on cores of its own,
today's program and 38b4ce9 both answered everything, at 47,000 and 44,000 a second. That is one run of each.

**In simulated time.** 780 fresh seeds passed, of which 260 were of `lost-quorums`. A source on the same machine that gives one block every
1.5 s made a replay of 400 blocks take 24.9 s, against 18.3 s beside an ordinary one, and 19.6 s without the preference. It costs a heartbeat
each time that it is tried, so 80 blocks took 6.1 s against 2.4. That is over the 2 s that the test allows its own five cases.

**The tests.** Each new test failed without its change. But the tests aimed at these changes still passed with two or four lost committees in place
of three, a bare quorum taken for lost, an epoch cut twice, a tally that was never reset or counted repeated or logged bundles, and a floor
that was never applied. Four new tests catch those. The bound on one batch's part of the backlog still has no test of its own.
