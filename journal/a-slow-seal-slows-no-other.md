# A slow seal does not slow the next

Date: 2027-01-10. Commit: 6bf48817. Status: current.

**The Go client now carries its whole load under slow seals. The targets for waits are still missed, and on real machines the p99 is not shown to be better than that of 5151f1b8.**

## The problem

[On 960 validators](where-the-time-goes.md), machines mostly wait. In the worst seconds a seal takes three times as long, while a third of the cores are idle. Three things made one slow seal worse:
bounds that shrank as seals slowed ([880](bugs/bug-880-slow-seals-cut-the-rate.md)), headers that waited for what they could do without ([885](bugs/bug-885-late-votes-put-off-the-second-try.md), [886](bugs/bug-886-one-slow-member-costs-a-leader.md)),
and voters who blamed the leader for all of it.

## What each change gains alone

Each was switched off by itself, in a test that injects only the trouble that it is for. These are simulations, but for the first row. On real machines, runs differ by more than any one change gains.

| The change | Without it | With it |
|---|---|---|
| The flight covers two heights unless the leader sees a queue, the budget follows the quickest commit phase, and writers book as many rounds as a header closes. These were not told apart on real processes | 50 to 73% of the load is carried | All of it, with heights of 1.14 to 1.24 s. A gateway carries 82 to 96% |
| Only votes that a header needs put off its second try | It comes after 800 ms | 300 ms |
| A member saves a view's certificates as it leaves, and may commit them later | 16 changes of view cost 8 to 14 second tries | At most one |
| The leader sets aside a committee that has held up its headers | A round waits 1.0 to 1.8 s | Under 0.4 s |
| A height may take four of the voter's own committee's votes | A sound leader is replaced when every vote becomes slow | It stays |
| A row that a question needs has a deputy aggregator | 40 to 46 of about 60 heights wait for a hedge | Under a quarter |
| A slot that later ones have overtaken is fenced by their pace, and not by the seal's | It is waited for 530 ms | Under 500 ms |
| A dead committee leader does not narrow its successor's room at a writer | The lane's backlog waits 680 to 830 ms | 490 to 800 ms |

The tests are in `internal/lab/sim/holdups_test.go`. Committing late changes a rule of agreement, so `spec/committee.m` models it, the scenario `left-views` aims liars at it, and a planted bug omits the save.
From protocol 7 on, two committees without a quorum cut an epoch short, where protocol 6 asks for three. That was not timed alone.

**Costs.** In an overload over links of 80 ms, a model that tested these changes saw a quiet processor's p50 at 3.4 and 4.0 s, against 2.5 and 2.8 s, and a fifth more memory. The rate was higher ([1263](bugs/bug-1263-a-longer-queue-over-long-links.md)).
A committee that is set aside keeps replacing its own leaders: 13 changes against 3, in one run.

## The questions for 60 machines

One machine has no tail of slow hosts, and the cost model has ranked designs wrongly before. On 240 real validators, with nine of thirty down:

1. What do the slowest transfers wait for: the fleet's quorum, one committee, credit, or a second sending?
2. For which heights are sound leaders blamed?
3. What does each change gain, against 5151f1b8 on the same machines?

Eight committees of 30 ran on 60 two-core machines in four regions, 20 to 40 ms apart, with 150 million accounts and 200,000 transfers a second. Old and new took turns. Every answer was audited, and none was wrong or missing.
Each figure is the p99 of a row's worst 10 s, in seconds. A region flaps for 3 s in every 6.

| In order | Healthy | Freeze | Thaw | Lies | Flaps | Narrow | Deaths | Restart | Leaders replaced beyond those struck | Time that hosts took: median; ninth decile |
|---|---|---|---|---|---|---|---|---|---|---|
| f5e8dba1 | 0.70 | 3.44 | 0.85 | 1.20 | 1.88 | 1.25 | 1.51 | 1.82 | 0 | 6%; 14% |
| 5151f1b8 | 0.72 | 1.46 | 1.36 | 3.80 | 1.20 | 1.15 | 1.90 | 1.43 | 5 | 5%; 19% |
| f5e8dba1 | 0.79 | 3.64 | 1.87 | 0.80 | 6.10 | 1.90 | 3.15 | 1.88 | 3 | 8%; 19% |
| 5151f1b8 | 0.71 | 1.08 | 1.51 | 1.59 | 2.88 | 1.92 | 1.26 | 1.75 | 4 | 5%; 19% |
| 3fec45f5 | 0.98 | 5.24 | 2.00 | 2.98 | 1.25 | 1.02 | 3.67 | 1.90 | 4 | 5%; 13% |
| 5151f1b8 | 0.72 | 2.00 | 2.79 | 2.10 | 1.67 | 0.68 | 3.74 | 4.13 | 8 | 4%; 13% |

A validator's processor time was the same in both. In the third new run, one processor had a p99 of 8.5 s while no fault was injected. We did not find out why.

**The freeze was worse in all three new runs, by our own doing.** Since members could commit late, we had let them complain of a dead leader at once. But a member commits only certificates that it has seen,
and with 21 running, two that leave before one comes spoil the header. Five of eight onsets had a second try about 0.9 s after the takeover, against one of nine with 5151f1b8.
The model had shown a gain from the earlier change of view, when all leaders of committees froze: 2.4 to 3.2 s against 2.7 to 3.8. Members now hold a complaint back again until the slots under way are sealed.

We then froze nine of thirty four times in a row, with rests of only 14 s, in which not all caught up. So there was often no vote to spare in the whole fleet. Each is one run, and was not audited.

| | First | Second | Third | Fourth | Time that hosts took |
|---|---|---|---|---|---|
| 6bf48817, with a trace | 1.84 | 4.26 | 9.96 | 8.39 | 4%; 23% |
| 5151f1b8 | 1.87 | 25.4 | 14.0 | 7.14 | 6%; 16% |

The first freeze no longer had a second try. The first run's validators were stopped a second too soon, which left its last 2,984 transfers unanswered. A third run, with the bounds of 5151f1b8, lost a load machine and shows nothing.

## What failed, and wrong guesses

| Tried | Result |
|---|---|
| Replace a slow leader only between heights ([patch](a-change-between-heights.patch)) | No gain: 186 ms against 192 |
| Give up on a committee that is nearly there after 625 ms ([patch](less-patience.patch)) | 100 ms in simulation. On real machines it made more second tries, and each has writers send again |
| Let an aggregator stop waiting for members that the log calls absent | No gain |
| Estimate the round trip from the prepare phase | No gain |
| Excuse the leader by a committee's vote in a fleet of any size | Two slow validators kept a slow leader ([1261](bugs/bug-1261-slow-committees-kept-a-slow-leader.md)) |
| Deputies in a fleet of any size | With few rows, the copies filled a narrow uplink |

We did not try a committee's own commit, earlier drafts, or heights that overlap. So nothing here shortens a healthy wait.

## The question for 240 machines

With these rules, where does the time go on 960 validators, when healthy and with nine of thirty down? Eight committees cannot show it: a header there has a quarter as many committees to wait for, and each lane has one stand-in.
[The table](where-the-time-goes.md#the-table-under-protocol-7) answers that, and says what still stands in the way.

[Two new runs and one old](runs-before-protocol-7s-release.md#faults) shared those machines. Deaths and restarts cost under half of what they did, and a freeze or thaw cost more. The healthy p99 was 75 to 100 ms worse, and the p50 12 to 16 ms.
So few runs show none of that for certain. The deputies' copies may be the healthy cost, and should be the first thing to time without.
