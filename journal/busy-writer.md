# A busy writer and a stuck committee

Date: 2027-01-04. Commit: 40c4e6c. Status: superseded by [waves](waves.md).

*Fillers are gone: a bundle's number no longer fixes its committee.*

**Problem.** After a quarter of the fleet was wiped in [run 35](past-runs.md#runs-01-to-43), 59 processors got all of their rate. The busiest got a third of
its 86,000 a second, with whole seconds of nothing, and fell 71 s behind. The network had room: seals came every 670 ms or so, and their batches were far from full.

**Wrong guess: that its limit on bytes in flight was too small for slow rounds.** That limit was near, and is now twice as large, but it does not explain seconds of
nothing. The report's worst committee does: its transfers waited 22 s. A random quarter leaves about one committee in ten at or below its quorum. A bundle's number fixes its committee,
and the window of 1,024 moves on only when every number is logged. The writer passed over a late committee's numbers, but had to use them within 512, and then gave them whole
bundles, six at a time. So it went 32 times as fast as its slowest committee: 32 × 192 KiB in 10 to 20 s is 11,000 to 22,000 transfers a second.

| Option | Verdict |
|---|---|
| **Spend those numbers on fillers, bundles of one entry** | Chosen (02e17ba). The late committee gets less to send, too. With bundles twice as large meanwhile, the window lasts this writer about 15 s |
| When the window is used up after all, take a new generation | Built (730b933, last in 32cb65a) and **taken out**. The swap voids the late bundles, and their entries go elsewhere. But a censor could then delay one three times, not once, and no run showed a gain |
| A window of 4,096 | The simplest, but it changes the state's hash, and so the version of every receipt |
| A window that slides past old numbers | Also a change of the log's rules |
| Let a second committee order an overdue bundle | It would shorten those waits as well. But a hostile processor could then fill honest leaders' batches with duplicates, which members take for censorship |

In the writer's own test, with one committee of four stuck for ten seconds, 168,424 of the last 204,800 entries were waiting without fillers, and under 204 are with them
(`go test ./internal/writer -run SlowCommittee`).

**Scaled down, the gain was small.** At 32 × 4, a wiped quarter stops a quarter of the committees, and others after each draw. One run each:

| Run | | Of the rate, in the 30 s after the wipe | Most that the busiest processor had waiting | Longest wait |
|---|---|---|---|---|
| 37 | Before | 74% | 1.5 million | 31 s |
| 38 | Fillers | 83% | 0.9 million | 30 s |
| 39 | Fillers, and a new generation | 81% | 1.0 million | 36 s |

All three had caught up a minute after the wipe. The new generation shows no gain there.

**With 960 validators** ([run 42](past-runs.md#runs-01-to-43): 60 machines, 30 million accounts), the busiest processor got 99.9% of its rate over the 32 s until all 240 voted again, and never had more than
242,000 transfers waiting. The longest wait was 13 s, and the window did not jam, so the new generation was never taken. That is only 2 s of slack, and run 35's waits of 22 s would still jam it for a while.
The run is also kinder than 35, with a fifth of the accounts and larger machines, so it does not show that 35 would now pass.
