# What a return cost payers

Date: 2027-01-10. Commit: 7aaffa03. Status: current.

**Problem.** When a third of the validators came back under load, payers [waited longer than under 537f0ad](returning-regions.md#results), and [nobody knew why](testing-returns.md).
The suspects were the replayers' priority, the draining of their connections, and the serving of blocks. [The fleet's own trace](where-the-time-goes.md) found a further cause, in its network.

## What the trace showed

Sixteen real validators ran four to a core, in one committee, with 15 million accounts. Five were killed for 15 s, and 12 s after their restart five were frozen for 15 s. So the other eleven were all needed.
With four to two cores at 200,000 transfers a second, nothing showed: the p99 was 0.28 s at the restart and 0.36 s at the thaw. With four to one core at 70,000 or 80,000, the thaw cost 8.5 to 11 s in four runs of four.

1. **The returners never gave way.** Their niceness was 0 throughout. They gave way only above a third of a core, and a fair share was a quarter. Heights went from 50 ms to 100 or 200.
2. **That tipped the committee's leader over.** Its steps fell from 700 a second to 24, each with its whole 20 ms of inputs. In a profile, 45% of its time was in working out credits.
   Every booking is answered with one, and each put every unsealed bundle into a new map. So the further behind it was, the more a booking cost. Voters did the same at every step while a slot was late.
3. Its slots were fenced for 2.5 s, until it was replaced. Its successors inherited the backlog, and fell over too.

The cost model charges fixed prices for messages, so it could not show the second.

## The choice

- **A batch of the backlog is counted once for each seal.** A credit now adds up what the batches came to.
- **The floor begins at nothing.** A start or a replay gives way while it has had t/3 × t/(t + 20 s) of a core in the t since it began. A start first gets 100 ms, in place of 400.

| Option | Verdict |
|---|---|
| A fixed floor of a tenth of a core | It did well on 960 validators. But a replay gains on a full log only from about an eighth, so it would never end beside a busy process |
| Giving way from the moment of a thaw, and not from the first replayed block | No gain here, though a former leader wakes with a leader's priority. [The patch](giving-way-at-a-thaw.patch) may matter with hundreds of connections, and has not run with those |
| Cheaper serving | Not built. Reading and sending blocks were about a ninth of the voters' time in the thaw's first 3 s |

## Results

Each figure is the p99 of the first 10 s of one run, in seconds. Other work shared the machine's disk, but not these cores. No answer was wrong or missing, and none of these runs was audited.

With 60 processors at 80,000 a second, and four cores for the load. The first, second and last rows alternated, and the third came later.

| | Restart | All vote after, s | Thaw | All vote after, s |
|---|---|---|---|---|
| 537f0ad | 0.29, 0.44, 0.38 | 11, 10, 11 | 0.34, 0.31, 0.32 | 11, 9, 11 |
| Before | 16, 16, 36 | 9, over 12, 11 | 17, 12, 22 | 6, 6, 7 |
| Counting once | 0.60, 0.98, 0.56, 0.67, 0.78, 1.5 | 9 to over 12 | **10, 7.0,** 0.50, 0.55, 1.2, 0.85 | 4 to 6 |
| That, and the rising floor | 0.43, 0.39, 0.56 | 9, 11, over 12 | 0.29, 0.29, 0.30 | 5, 6, 7 |

Two of the three fleets of the second row had not recovered from the restart when they thawed.
**The two slow thaws of the third row are not explained.** Their cores were over half idle, every phase of a height took up to a second, and that began before the thaw. The shared disk is the likely cause, but it was not measured then. Hence that row's last three runs.

With 16 processors at 120,000 a second, two fleets at a time, alternating:

| | Restart | Thaw | The thawed all vote after, s |
|---|---|---|---|
| 537f0ad | 0.32, 0.30, 0.43 | 0.34, 0.23, 0.89 | 11, over 12, over 12 |
| Counting once | 0.60, 0.67, 0.56 | 0.70, 0.41, 0.80 | 7, 6, 6 |
| That, and the rising floor | 0.32, 0.59, 0.44 | 0.31, 0.25, 0.50 | 7, 6, 7 |
| That, and giving way from the thaw on | 0.42, 0.31, 0.41 | 0.32, 0.39, 0.50 | 6, 8, 9 |

So a restart still costs payers about 0.1 s more than under 537f0ad. The floor was not tried without the counting.

Overloads gain too. Offered 200,000 a second for 21 s, the fleet committed 185,000 with both changes, and 63,000 before. That is one run of each. This may be why faults
[beyond what a committee tolerates](nine-down-on-slow-hosts.md) cost more with credit than without, which was not tried again.

A run with a restart, a wipe and a blackout, at 40,000 a second, agreed with its audit on all 3.5 million answers.

## What it costs

A machine that other processes keep full now returns its validators later. Beside a busy loop on each core, at 40,000 a second, the thawed voted after 9 s in place of 4, and payers gained nothing. That is one run of each.

## Wrong guesses

- That the load had enough with two cores. Sixty clients filled them, and the steady p99 was 0.5 to 0.9 s in place of 0.2 to 0.3. That hid all that the priority gains.
- That asking each validator for `/metrics` every second was free. It took over a tenth of a returner's time, so the tables' runs did without.
- That the priority was the whole cause. It was the push, and the leader's counting was the fall.
