# Nothing that one participant says moves another's clock, room or turn

Date: 2027-01-05. Commit: 2b577d9. Status: current.

## The problem

At ce3d5c5 one validator could get honest votes dropped, eight operators could stop all transfers, and nine could stop the log for seven minutes. Each time, something that a liar merely said
moved an honest validator's timer, room, allowance or line of leaders. The attacks are tests now, in `internal/lab/sim/attacks_test.go` and beside it.

## What was chosen

Where we could, we removed the mechanism that listened.

| Attack | Removed | What bounds it now | Longest wait in its test |
|---|---|---|---|
| Sources offer junk for far views | Room and timeouts that depended on the bytes held | The [flight](closing-the-loop.md), and one such offer for a slot | 0.9 s; nothing was logged before |
| A flood of Hellos | One allowance for everything | Votes have a purse of their own, and a member forwards two nonces for each seal | 0.4 s |
| A row of stalling leaders | Doubling timeouts, and timers that restarted | One deadline for each leader, within 2 s | 6.7 s for nine; it was 420 s |
| A draft of missing batches | Wants that outlived their draft | They end with the leader's turn, and 16 are asked for at a time | |
| An early draft | Clocks that followed drafts | They follow sealed headers, and no header is prepared before its rounds are nearly due | |
| False attendance | The ranking of a committee's leaders | One line that lasts across epochs | |
| Deposed or dead leaders come first again | The seal's change of hands at each epoch | Its leader stays until it is deposed | |
| A processor frames leaders with repeats | | A bundle excuses a leader that could not have known it to be spent | 0.4 s, and nobody deposed |

## The trade-offs

**No doubling.** PBFT doubles its timeouts so that it needs no bound on delays. But then each liar in a row has twice as long as the last. We first doubled only after more than f leaders had failed. A storm leaves such
a count behind, and a committee then sat for over 5 s under a silent leader after healing. So nothing that others can cause stretches a turn beyond 2 s, and a network on which a height takes longer is not timely. A draft that is 1.5 s
old was refused already, so this assumes little more.

**A leader that stays.** A roll call before each epoch would have kept the rotation. But a seal's signers are no part of the state, and any other evidence is a leader's word. Rotation also gave liars 15% of the epochs, which is far above the 1%
that a p99 ignores. The price is that a liar who is only somewhat slow, or an honest leader in a poor place, keeps the seal until an operator restarts it.

**No ranking.** The next in a committee's line may be dead or slow. That costs it a slot or two, which stand-ins make up for.

**One tenure for all heights.** We first gave each height a deadline, and thought that enough. A [hostile review](review-of-progress.md) showed a leader that sealed an empty header at the last moment of
each second try, and so held a batch for 7 s. Counting from when the batch was due would have been simpler, but an honest leader of a slow fleet needs two slow heights in a row. So only heights that go wrong use up the tenure.
Eleven trials of the cost model, on two seeds, gave the same p99 before and after, to within 0.1%.
No test of the validator fails when any one of that change's three parts is taken out: the shorter deadline, deposing at four fifths of a tenure, and the debt for a header that lags. The first two cover
for each other in the review's test. A liar gains by them that two wasted heights can depose an honest leader, where it took four.

At `c336dd0`, one of 1,500 fresh seeds missed the bound on waits, by 34 ms: `tidewater-sim --scenario many-committees --seed 9900778`. It is not mended.

## What is still bad

Liars that answer, vote, and pass on no batch. With nine in each of 8 committees of 30, half of all routes are broken at once, and a lying leader that shows its batch to a bare quorum leaves most columns without it.
Heights then take a second, the flight shrinks as if for load, and a backlog builds. The p99 of the trial "withholding third", in ms, for three seeds:

| Try | Seeds 1, 2, 3 | Kept |
|---|---|---|
| None | 7,641, 6,638, 11,713 | |
| A member that was left out fetches the proposal, and passes it on | 7,983, 6,016, 11,098 | No |
| And a flight of at least four rounds, with full batches | 7,571, 5,853, 13,822 | No |
| And quicker retries, and more patience with a source on the same machine | 5,508, 5,040, 12,688 | No |
| **Only asking first whoever supplied that committee's last batch** | 5,969, 6,399, 7,290 | Yes |
| And 40 requests at a time, with quicker retries | 9,418, 5,421, 14,267 | No |

The target is 2 s. A second source for every batch would probably meet it, at twice the traffic, or half as much again with erasure codes down the columns.
