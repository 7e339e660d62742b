# Rows and columns

Date: 2027-01-04. Commit: 3a231f8. Status: current.

**Problem.** Every validator must get all 32 batches of every round, and 640 votes must reach one leader twice a
round, on machines where a message costs more than 40 KB of data does. A quarter of every committee moves each
minute, and a new connection across regions takes three round trips.

**Options.** Only the last was built; the others were dropped on paper.

| Option | Why not |
|---|---|
| The leader sends to all 960 | 40 KB × 959 × 5 a second is 190 MB/s from each leader |
| Gossip | Several copies of each batch, and a number of hops that varies |
| Erasure codes in two hops | Each validator gets about 20 messages for each batch, where messages are the cost |
| Members relay to random validators; movers swap at random | Three quarters of the log crosses regions, and every epoch changes most connections |
| **A grid: committees are rows, and each member relays down its column** | |

**Choice.** A column is filled from one region, and a validator never leaves its column: each epoch a quarter of
the columns are dealt again among the committees. Three things follow without further mechanism.

- The log crosses regions only from a leader to its 29 members. The other 97% of the copies stay in a region.
- A validator's 31 column connections never change, and it needs about 60 in all.
- The seal's leader has a neighbour of its own region in every row, which is where an aggregator should be.

Dealing a column is an assignment problem, so the caps on operators and regions, the duty to move and the spreading
of the dead are simply costs. My first version counted a committee's members again for every candidate; at 960
validators in one simulator that took minutes to start, so it now counts once for each committee.

**Measured**, 960 validators at 200,000/s: 5.3 MB/s in and out for each, which is the size of the log (5.2 MB/s), and
84 connections on average. The last of a round's 32 batches arrives 74 ms after the round is due (p99 261 ms).

**Cost.** Two validators of one column never share a committee, which the draw could otherwise have arranged. And a
validator whose column has dead members must subscribe elsewhere: with 288 dead that was about 14 changes of source
for each validator in each epoch.
