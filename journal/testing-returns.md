# Returning validators and resting writers, as a tester met them

Date: 2027-01-10. Commit: bf8124f3. Status: current.

A model that wrote none of it tested [catching up](returning-regions.md), [rests](a-queue-shows-by-its-flow.md) and [reports of certificates](what-a-writer-waits-for.md). It found no wrong answer, loss or halt.

## What held

| Trial | Result |
|---|---|
| Two committees of seven real validators, founded by 537f0ad, half of them still on it, at 32,000 transfers a second. Four were frozen for 12 s, four cut off, and two wiped. The rest were upgraded, and the log switched to protocol 6 with one frozen. Then eight committee leaders were frozen in turn, with another cut, a wipe and a restart | An audit agreed with all 6.7 million answers. The longest wait was 0.85 s. No validator logged a message that it could not decode |
| The client of 537f0ad, with eleven new validators and three old ones under protocol 5. Four leaders were frozen, one disk was put back, and four were wiped, two of which were killed again 0.7 s later | An audit agreed with all 400,000 answers. None of the five said that it voted before it had passed the height of its start |
| 744 new seeds of the simulator, with every block read ahead in pieces of three | None failed |

## The two tests whose limits were loosened

- `TestAWriterBehindAQueueThatNeverPushesBackKeepsUp` allowed 10 s on every link, but only the narrowest needs that. The first waits are 1.8, 4.3 and 9.3 s, so the limits are now 4, 5 and 10 s. **The first target of 4 s is missed on two links of three.** The code before it waited for 100 s on the second, or failed the test outright.
- `TestLiarsCannotFeignAQueueForLong` is sound: no leader can delay the old blocks that an honest source sends. Of 120 seeds, six were over 2 s, and the worst was 3.8 s. With old blocks delayed too, the worst of 20 was 4.9 s. The code before it reached 70 s either way.

## What a restart costs payers is still not explained

Five of 16 validators on three cores were killed and started again, at 60,000 or 90,000 transfers a second. Other work shared those cores, so the waits could not be compared. The priorities could be read, though.

- In three runs of today's code the returners' niceness was 0 in all samples but one. In two runs of 537f0ad it was 6 while they replayed.
- That was so with the floor at a thirtieth of a core, too. A replay of 14 s of log took about 0.5 s of CPU, and the first 0.4 s are a grace that 537f0ad's replays did not have. A longer replay would meet the floor, since a third of a core is more than a fair share of those cores.

`testing-returns.patch` gives a replayer a niceness of 6 until it has had its grace and its floor. It was **not taken**. On a quiet machine, with six such fleets at once, the last returner voted after 9.5 s or more with it, and as a rule after 7.5 to 8 s without.
No gain for payers could be shown. Most of those fleets, 537f0ad's too, still owed answers 5 s after the load had ended, probably because sixty clients had only two cores. None gave a wrong one. The next trial needs more cores for the load.

## Not tried

Lying real validators, delay between regions, more than 16 real validators, and a writer's own link being cut or narrow on real sockets. The split of the store was only read.
