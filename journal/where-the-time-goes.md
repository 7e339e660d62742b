# Where the time goes, on 960 validators

Date: 2027-01-10. Commit: 38b4ce9. Status: current.

## The question for 240 machines

The code with credit and patience has never run at full size, and 537f0ad has never run on the same machines as it.
One machine has no distance, no tail of slow hosts, and too few validators for a committee's twentieth member to matter.

1. For a healthy transfer, and after a freeze and a thaw: how long does each stage take at the median machine, the ninth decile and the last?
2. Do machines compute, send, sync or wait meanwhile, and why are the last ones last?
3. Is the slow thaw the doing of the changes since 537f0ad, or the hosts'?

960 validators ran on 240 two-core virtual machines in four regions, with 150 million accounts and 200,000 transfers a second, as in [the results](../results/fleet/README.md).
The runs of this entry used one set of machines, had a trace compiled in, and were not audited. No answer was wrong or missing. `scripts/record.py` and `scripts/stages.py` made the tables.

## The table

It is of the third run below. A pair is the typical case, and the slowest 1%.

| | Healthy, for 29 s | The 7 s after 288 thaw | The 4 s after 288 die | Offered a million a second (fifth run) |
|---|---|---|---|---|
| **A transfer's wait, ms** | **389; 623** | p99 901 | p99 1,835 | 446,000 a second are carried |
| **The limit** | **160; 260** | 180; 290 | 620 | 4.4 million a second |
| *Milliseconds from a block's first round until half of the voters / 90% / the last have...* | | | | |
| its batches, in the typical block | 34 / 51 / 159 | 50 / 78 / 271 | 61 / 125 / 658 | 145 / 256 / 732 |
| its draft | 206 / 221 / 290 | 346 / 362 / 442 | 755 / 791 / 978 | 707 / 752 / 1,008 |
| executed it | 206 / 221 / 302 | 347 / 363 / 463 | 761 / 792 / 1,029 | 713 / 777 / 1,053 |
| its endorsement | 277 / 293 / 340 | 463 / 479 / 540 | 1,078 / 1,096 / 1,166 | 945 / 980 / 1,198 |
| its seal | 340 / 356 / 423 | 566 / 585 / 674 | 1,164 / 1,182 / 1,312 | 1,052 / 1,108 / 1,411 |
| its seal, in the slowest 1% of blocks | 521 / 538 / 704 | 858 / 882 / 1,098 | 1,462 / 1,477 / 1,617 | 1,439 / 1,500 / 2,187 |
| *The cores of the median machine; of the ninth decile* | | | | |
| Validators compute | 41%; 44% | 53%; 62% | 26%; 35% | 61%; 64% |
| They send and write, in the kernel | 8%; 9% | 11%; 13% | 5%; 9% | 10%; 11% |
| The network's tunnels, and all else | 12%; 15% | 15%; 19% | 15%; 18% | 15%; 18% |
| The host takes them | 1%; 6% | 3%; 9% | 2%; 12% | 5%; 8% |
| Idle, for the disk | 1%; 1% | 1%; 1% | 1%; 1% | 0%; 1% |
| Idle, for messages | 36%; 44% | 14%; 32% | 50%; 69% | 7%; 13% |
| A validator's threads wait for a core, added up | 48%; 61% | 62%; 85% | 26%; 52% | 72%; 83% |
| A validator is in an fsync | 5%; 7% | | | 6%; 7% |
| *Why the last 1% of the voters were last to execute* | | | | |
| The draft reached their loop late | 89% | 76% | 51% | |
| They executed slowly, or waited for a core or a batch | 8% | 17% | 38% | |
| Their host stood still for over 20 ms | 3% | 8% | 11% | |
| The share of those places that a tenth of the machines had | 72% | 63% | 85% | |
| The time that hosts took from that tenth | 6% | 7% | 7% | |

**The limit** is calculated, for this protocol on machines that take no time. A message takes 10 ms on average and 20 at worst, and a round trip to two thirds of the fleet 25 and 30.
A typical transfer waits half a round (25), goes to its leader (10), is prepared (25), goes to the seal's leader (10), waits half a height (25), is endorsed and sealed (50), and is answered (15).
The slowest waits a whole round and a whole height, on the longest links. With nine of thirty away, each round trip needs the farthest region. A dead leader adds the 330 ms for which voters must allow a silence.
The limit of the rate is half a core for each validator, at the 114 ns that hashing and touching two balances take. So the healthy wait is **2.4 times its limit,** and the rate a tenth of its own.

**Healthy machines mostly wait, and for one another.** A block's batches are everywhere after 51 ms, and its draft comes 155 ms later. It waits for its certificates, and then for the height before it, which takes 144 ms.
Execution is hidden in that time. The long tail is 67 ms, and costs nothing, since a seal needs only two thirds. It belongs to slower machines.
A machine's four validators get each message at the same moment, so they queue for two cores although a third of those cores' time is idle.

**With nine of thirty down, the tail is the wait.** A header needs twenty of the 21 in every committee under it. The fleet's quorum then comes 50 to 250 ms before the last committee's.

**In an overload, machines are busy.** Each validator spends about 0.16 core whatever the load, and 450 ns on each transfer.

## What the runs showed, and what each change gained

Each figure is the p99 of the worst 10 s, in one run. The deaths fell between a draw and its epoch, which happens to one fault in eight.

| Run | Healthy | Freeze | Thaw | Deaths | Restart |
|---|---|---|---|---|---|
| 1. 38b4ce9 | 0.59 s | 1.02 s | 1.95 s | 2.23 s | 5.83 s |
| 2. 537f0ad | 0.69 | 1.10 | 1.21 | 3.87 | 4.78 |
| 3. Replays from their own machine, and a floor of a tenth of a core | 0.66 | 0.89 | 0.90 | 1.84 | 1.25 |
| 4. Replays from their own machine with the old floor, and another draw | 0.78 | 1.07 | 1.13 | 2.65 | 1.03 |
| 5. All three, with the backlog counted once, and deaths at another time | 0.70 | | | 1.36 | 1.00 |

**The slow thaw was ours.** We had blamed the hosts, since voters stood still on machines with no thawed validator. The recorder showed 30 MB a second leaving each machine in a thaw, against 5.6 otherwise.
Reading ahead, which had been added for returning regions, ignored the rule that a replay takes its blocks from its own machine. Only 13% came from there, and tunnels that outrank every validator carried the rest.
Now 84 to 91% do. By itself that cut the thaw from 1.95 to 1.13 s, and the thawed voted no later. No test had two validators at one address and a third elsewhere.

Sources on the machine are judged by whether the replay runs dry. Their answers' times would mostly measure the replayer's own low priority.
The cost is up to 1.9 s in every ten beside a source that is useless and does not say so.

**Replays never gave way.** Their floor was a third of a core, which is all that a validator gets here. Lowering it gained about 0.2 s more, which is within the noise of one run. [One machine confirmed it](what-returns-cost-payers.md), and gave the floor its present form.

**Deaths after a draw** left five committees without a quorum for a whole epoch, and about as many with no vote to spare. From protocol 6 on, three such committees cut the epoch short, as a stopped lane does.
The rule's bound on liars is unchanged, and the model of epochs already allows a cut at any time. The scenario `lost-quorums` aims at it: of 160 new seeds, 46 cut an epoch and none failed.
It ended those committees' fruitless changes of view (44 to 47 in a restart, against none), and the restart's p50 fell from 614 to 541 ms. It does not help the first 10 s, and run 4's were the worst of ours.
We first asked for members that leaders had reported missing. A committee that loses its quorum at once reports nothing, so the rule goes by the seals' signers.

**What did not help.** After deaths, validators make 17,000 subscriptions in 200 ms, many on new connections. Leaving those to be made on demand gave 2.5 s against 1.36 in the fifth run's second deaths. Twelve more validators were still out then, so that shows only that it is no cure.

## The second question for 240 machines

Does the program as it ships, with no trace and with an audit, meet each target on other machines: five healthy minutes, every row of faults, the highest rate, and the 40 GB case?
A first run of that case, with the trace, kept the p99 near 1 s. But 95% of the wiped voted only after about 150 s, none was complete after 320 s, and three machines were lost, two of them with their load's results.

**The second set of machines was much slower.** Hosts took over a fifth of 26 machines' time, against five at most before, and about thirty validators did not vote while nothing was wrong.
Faults then cost up to 7.9 s. We ran 537f0ad there at once, and it took up to 17 s. Replacing the worst 24 helped only in part, since hosts' load moves. [The results](runs-before-protocol-7s-release.md) have every run.

| 8de303f on those machines: half of the voters / 90% / the last, in ms | Healthy, for 290 s | Nine of thirty frozen, for 20 s |
|---|---|---|
| The batches have come, in the typical block | 49 / 102 / 305 | 63 / 129 / 616 |
| The draft has come | 245 / 264 / 398 | 806 / 834 / 1,095 |
| The endorsement has come | 328 / 345 / 479 | 1,257 / 1,281 / 1,441 |
| The seal has come | 393 / 411 / 639 | 1,373 / 1,396 / 1,762 |
| The same, in the slowest 1% of blocks | 685 / 706 / 1,707 | 3,534 / 3,555 / 3,663 |
| The median machine computes; sends; is taken by its host; is idle | 40%; 19%; 5%; 35% | 25%; 18%; 5%; 49% |
| The tenth of the machines that is last most often has this share of the last 1% of places; and hosts take this much of it | 66%; 29% | 78%; 36% |

In that freeze the median machine was half idle, while the endorsement took 450 ms in place of 83. So it is the tail, and a header should not have to wait for it.
Seven of the twelve new leaders in those faults came because a sound one was "long slower than the leaders before it".

The 40 GB case missed every target there. Shards flowed at about 7 MB a second to each of the wiped, while the median machine was a quarter idle, and the waits peaked when the wiped began to vote.
Its audits gave up on coded blocks, and we had too little time left to finish another. We did not find out whether they starved behind the repairs, as we suspect.

One mistake was ours: we cut a region off 35 s after a restart, when 162 validators did not vote yet. That was beyond any promise, and we ran the row again by itself.

## The table under protocol 7

This is the second run of ee19c93a in [the results](runs-before-protocol-7s-release.md#faults), which has [the rules for slow seals](a-slow-seal-slows-no-other.md). It had no trace, and agreed with an audit.
Hosts took 4% of the median machine and 16% of the ninth decile, and about 22 validators did not vote while nothing was wrong. The limits are counted as above.

| | Healthy, for 37 s | 288 frozen, for 20 s | 288 dead, for 20 s |
|---|---|---|---|
| **A transfer's wait, ms: typical; p99 of the worst 10 s** | **434; 745** | 1,442; 5,374 | 1,409; 4,784 |
| **The limit** | **160; 260** | 180; 620 | 180; 620 |
| *Milliseconds from a block's first round until half of the voters / 90% / the last have...* | | | |
| its batches, in the typical block | 47 / 83 / 276 | 65 / 116 / 558 | 48 / 83 / 354 |
| its draft | 245 / 270 / 376 | 668 / 693 / 897 | 775 / 802 / 1,008 |
| executed it | 246 / 271 / 390 | 668 / 693 / 981 | 775 / 802 / 1,120 |
| its endorsement | 327 / 352 / 437 | 1,113 / 1,121 / 1,251 | 1,172 / 1,198 / 1,368 |
| its seal | 398 / 424 / 570 | 1,218 / 1,229 / 1,558 | 1,315 / 1,342 / 1,567 |
| its seal, in the slowest 1% of blocks | 612 / 639 / 1,137 | 2,458 / 2,483 / 3,234 | 2,496 / 2,524 / 2,733 |
| *The cores of the median machine; of the ninth decile* | | | |
| Validators compute | 39%; 46% | 27%; 40% | 27%; 38% |
| They send and write, in the kernel | 7%; 10% | 5%; 8% | 5%; 9% |
| The network's tunnels, and all else | 11%; 15% | 13%; 16% | 13%; 17% |
| The host takes them | 3%; 20% | 3%; 19% | 3%; 22% |
| Idle, for the disk | 1%; 1% | 1%; 1% | 1%; 1% |
| Idle, for messages | 37%; 50% | 49%; 69% | 50%; 69% |
| *Why the last 1% of the voters were last to execute* | | | |
| The draft reached their loop late | 76% | 36% | 48% |
| They executed slowly, or waited for a core or a batch | 19% | 53% | 45% |
| Their host stood still | 5% | 11% | 6% |
| The share of those places that a tenth of the machines had | 77% | 93% | 74% |

**With nine of thirty down, machines still mostly wait.** The endorsement takes 400 to 450 ms in place of 80, and the next draft waits for it. Only about 660 voted, of whom a seal needs 640.
So even the fleet's quorum waits for nearly the slowest machine, and setting a committee aside cannot help with that. A leader may also set aside only two of the 32.

## What stands in the way

| Gap | The measurement | What would close it |
|---|---|---|
| Healthy, 0.6 to 0.7 s on quiet hosts against 0.55 | 155 ms from a block's batches to its draft | Heights that overlap. An unsafe emulation gained 66 to 107 ms. It changes the seal's locks, and receipts |
| Deaths and lies, 1.4 to 2.6 s against 1 and 1.2 | The leader is replaced after 510 ms. Its successor's first two heights take 400 to 700 ms each, since routes are mended only then and nothing was executed ahead | A second route that is kept ready, at the cost of connections |
| Nine of thirty down on slow hosts, 3.4 to 12 s against 1 | An endorsement takes 400 to 1,200 ms with half of the cores idle. Second tries then count as strikes, and sound leaders are still replaced | [A committee's own commit](nine-down-on-slow-hosts.md#a-committees-own-commit-was-not-built), so that no header waits for a committee. Heights that overlap, so that the next draft does not wait for a slow one. Neither was built |
| The rate, 446,000 against 600,000 | 7% of the cores are idle | A cheaper transfer, which needs a format that hashes each entry once |
