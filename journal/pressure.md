# Credit, and fences only where they help

Date: 2027-01-09. Commit: 99ada1f. Status: current.

[A later entry](nine-down-on-slow-hosts.md) changes the budget, the pipeline and second tries.

## The problem

Four validators on one core carry about 400,000 transfers a second. Offered more, they carried as little as 60,000 to 330,000, received each byte two or three times, and replaced sound leaders every few seconds.
We traced every proposal, draft and fence ([the patch](pressure-trace.patch)). The order of events was always the same:

1. Slots admit 48 MB a second, and a second of them is open. So five seconds of work is under way before anything pushes back.
2. Votes queue behind that work. The first certificate comes 220 ms after its round, and the slot is fenced, although no other slot is ready.
3. Its bundles come again. The leader's one thread parses sixty writers' copies before its own loop runs, so its next answers are later still.
4. A fenced round counts as progress, so the pipeline never shrinks.

## What was tried

Each figure is one run of 15 s at 700,000 a second, on a machine whose other cores were busy. Its speed drifted by a third, so the counts say more than the rates.

| Variant | Sealed a second | Slots not ordered | Bytes of `Submit` for a transfer, at each validator (6.5 is one copy) | New leaders |
|---|---|---|---|---|
| As it was | 326,000 | 26 of 152 | 43 | 3 |
| A credit in bytes a second, given only when the log is crowded | 213,000; 292,000 | 64 of 148; 33 of 114 | 117; 38 | 7; 3 |
| That, with fences that wait while most slots are late | 126,000 | 41 of 111 | 114 | 4 |
| **A credit of bytes that are not yet logged,** with those fences, and a budget from the last block | 503,000 | 0 of 145 | 11.9 | 0 |
| **The same, with the log's rate taken over two seconds** | 456,000; 378,000 | 0 of 199; 0 of 172 | 7.0; 7.6 | 0 |

At 1.8 million a second, the old code sealed 277,000 with 56 bytes of `Submit` and five new leaders, and the last variant 374,000 with 7.2 and none.

- **A rate does not work.** It needs the leader's answer, and the leader is the one that is late. With a second of delay in the loop, the credit swung between 18 KB a second and no limit. A window needs no answer: it is closed until a seal opens it.
- **One block's rate is no measure.** A block that was executed ahead looked like 40 MB a second, and the budget swung twelvefold.
- **Shares in proportion to use are not fair,** by argument. Of two processors that flood beside 58 quiet ones, the later would take minutes to catch up. So the busiest sets a level, and anyone may double up to it.
- **Leaving each processor room to grow throttles the busiest,** by calculation. If the others count three times, it is held to a fifth of what it needs at 600,000 a second.
- **A budget that follows only the rate spirals down** when heights are slow for another reason: less is admitted, so less is sealed. Hence the floor of 8 MiB, which only signs of a queue lower.

The issue proposed one queue for each processor at the leader, and refusal on the label alone. With credit, about one bundle in ten is refused, so neither was built. A queue would also keep a bundle for 400 ms, where the lane's next slot is 50 ms away.
Credit and the waiting fences were not measured apart after the first three rows. Shares of a slot, and the writer's care of its own link, are still there: credit replaces neither.

## The question for 240 machines

With nine of every thirty frozen, the cost model gives a p99 of 0.66 s once routes have mended, and 960 real validators gave 0.6 to 1.9 s in every second.
In healthy rows, up to twelve of them did not vote. One machine shows neither: 16 validators have no tail of slow machines, and no distance.
So, with every height traced: what does the seal wait for with nine frozen, and among liars? Why do slow validators stop voting? And does credit hold a fleet of that size at its best rate?

## What they showed

One run, with the credit and nothing else of this entry. These machines were quicker than earlier sets: the healthy p99 was 0.52 s.

- **Offered 800,000 a second, it carried 600,000 for ten seconds, and then about 450,000.** Validators received 1.07 bytes for each that they sealed, the seal kept its leader, and quiet processors waited 1.1 s.
- **Nine frozen in every committee cost about a second once, and then nothing:** the p99 was 0.48 s.
- **Then the epoch changed.** Its plan had been drawn before the freeze, so six committees had no quorum, and about five had no vote to spare. The p99 was 2.1 s from then on, and 5.2 s at the thaw. Any failure in the last eighth of an epoch does this.
- **Slow validators are on machines whose host takes a fifth of their time.** They stand still for hundreds of milliseconds and fall seconds behind. No rule of ours can make them vote sooner.

| What the seal waited for | What changed |
|---|---|
| A dead committee's fenced batches made it look distant, and **every** fence became 600 ms | A stalled committee's distance counts only if its lane needs it. It proposes early to show that it is back |
| Those batches were four strikes, so a sound leader was replaced, twice | A leader that has waited is blamed only on a certificate |
| A second try hung on another committee's twentieth member, for 400 and 730 ms. The second cost the leader its turn, and the log 2.4 s | A second try leaves out the committees that have no vote to spare |
| Every route from a frozen source was found broken again in the new epoch | A source that others stand in for is taken for absent |
| A new leader took the certificates that it had not yet been sent for a load, and waited 570 ms | That wait counts from when it began to listen |

**Views that never began** were found by reading. A member reports once, and the new leader dropped a report from a seal that it did not have yet. With thirty alive that never mattered, and with 21 it took only two such members.

**A committee's own commit, off the seal's path, was not built.** That was a wrong guess from quick machines, as the second run shows. Healthy, a header waits 5 ms for its last committee, and with nine frozen 20 ms on average. The long waits were all for committees with exactly twenty alive.
That design would have every voter check a certificate for each short committee, which with nine frozen is all of them, and it changes receipts.

**One fast clock** slowed every transfer because it was the lower median of two leaders' times, and the other's time was held within 60 ms of that. The bound now comes from the upper median.

## The second question for 240 machines

Do those changes hold when a freeze straddles a draw? What do deaths, a cut region and a wipe now cost, with catching up under one budget, and with cheaper execution and coding?
And are rounds of 100 ms better by the whole table? The cost model has misjudged each of these before, and only this size has the tail of slow machines.

## What the second run showed

One run of commit 6abe69a with the trace, and no audit. No answer was wrong. The hosts took 4% of the median machine's time, and 11% at the ninth decile, against 1% in the first run.

| Row | p99 of the worst 10 s | From 10 s on | Target |
|---|---|---|---|
| Healthy, for 35 s | 0.70 s, with four committees' leaders replaced | | 0.55 s |
| The seal's leader freezes | 0.92 s | 0.68 s | 0.8 s |
| Nine in every committee freeze; thaw | 4.1 s; 4.9 s | 4.1 s; 2.5 s | 1 s |
| They die; restart | 3.9 s; 2.2 s | 0.95 s; 2.2 s | 1 s |
| They lie, while 225 have yet to vote again | 3.5 s | 0.94 s | 1.2 s |
| A region is cut off; returns | 1.9 s; 2.7 s, and it did not vote for over a minute | | 1 s |
| 240 are wiped | 4.1 s | 4.1 s | 1.2 s |

Offered 600,000 and 1,200,000 a second, with that region still catching up, the fleet carried 272,000 and 352,000, and quiet processors waited 2.4 and 2.9 s. **Every target was missed,** most by more than 537f0ad missed them on other machines.

- **The header waits for committees with exactly twenty alive.** The fleet's quorum came after about 110 ms, and the last committee's 200 to 400 ms later, since one of its twenty stood still. Second tries followed.
- **Then the pipeline shrinks,** to about ten rounds. Heights become serial, each with one round of 3 MB. Credit already bounds the bytes under way, so that shrinking may now do only harm.

So the next design is the one that the first run seemed to rule out: no committee holds up a header.

**Two questions got no answer.** We started the older program on the same machines, to tell them from a regression, and lost that run: the machines were gone before we had fetched it, and had stood idle for about half an hour. Rounds of 100 ms were not run.

## Corrections after the first tests

- A committee's time on the bench counted towards its head start, so it came back proposing early, and bundles missed its rounds. It no longer counts.
- A new leader was sent every overdue bundle at once if the last one was idle, and could be blamed a turn sooner than any other. That now applies only to a bundle that the last one lost its place for.
- Both remedies of [the test of credit](pressure-under-faults.md) are in. No second tester has seen them, or these two.
