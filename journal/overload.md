# Overload: three ways to make it worse, and what stops each

Date: 2027-01-04. Commit: b3518e7. Status: superseded by [waves](waves.md).

*The limit of two rounds in flight and the validators' balance reads are gone. Smaller batches after a fence stay, and so do timeouts that follow a validator's own lateness.*

A network that is briefly too slow should come back by itself. Ours did not, for three separate reasons. Each was a loop in
which being late made more work. Run numbers are those of [results/](past-runs.md#runs-01-to-43).

## Batches too large to send

**Problem.** With four committees a batch may be 2 MiB, and its leader then sent it 29 times. After a quarter of a 4 × 30 fleet was
wiped, the rate fell to 46% and stayed there (run 16: 15.9 million unanswered). A full batch took longer than the grace, so it was
fenced, and the same backlog made the next one as large. A new leader did the same. With an uplink for each host, the
[simulator](simulator.md) then collapsed in 8 runs of 8.

| Option | Verdict |
|---|---|
| A smaller fixed limit | Any limit is too large for some network, and too small for another |
| Relay large batches through a few members | Five times the capacity, but a further hop, and a lying relay costs a quorum. Not built; [shards](shards.md) later did this without trusting anyone |
| Size batches by their delay, always | Members could no longer tell a full batch from censorship |
| **Size them by their delay, but only for a while after a fence** | Chosen. The fence is in the log, so members know when to be lenient |

Run 16 was then repeated unchanged (17). Nothing went unanswered, 98% of the rate held in the first 30 s, and all voted again
within 109 s. The healthy part's p99 fell from 2,589 to 868 ms. The first half minute still had waits of 10 s: a checkpoint's scan, at four times its
usual pace because epochs were short, fell on the wipe. Scans are now held to 20 MiB/s. Catching up also had a loop of its own, since
it sped up when the log slowed down; it now believes in a quieter log only slowly.

A dip remained, a minute after each wipe: 93% of the rate in the worst 30 s (33), and 94% at full size (29). I blamed the replay of blocks, but the logs
put it before that, where a restore turns from chunks to blocks. Its sixteen requests at a time were then 170 MB. With two, the worst 30 s had 98% (34).

## Leaders replaced because the machine is slow

**Problem.** 120 validators on too few cores did a third of the work that those cores could do. They received 88 MB of batches each
and logged about 30: timeouts replaced leader after leader, and each change voided what was in flight.

Timeouts that grow with every change would let nine lying leaders in a row earn minutes. So the evidence is a validator's own
lateness for its own deadlines, which no leader controls (`patience.go`).

    taskset -c 8-19 tidewater dev --committee-size 30 --processors 60 --accounts 15000000 --round 200ms --gateways 0 --dir net
    taskset -c 8-19 tidewater bench --dir net --rate 200000 --duration 15s --drain 8s

| Cores, of a shared 32-core machine | Committed a second, before (2a83b52) | After (589d8d0) | Changes of the seal's view |
|---|---|---|---|
| 12 | 49,000 | 84,000 | 13 → 2 |
| 16 | 73,000 | 108,000 | 10 → 5 |

One run each, unaudited. My first guess was that the smaller batches above had caused this. Without them it was the same: 41,000 and 48,000
a second, against 44,000 (and 2,500, in a first run on cold memory).

That was not enough on a very crowded core. The [independent check](independent-check.md) puts 28 validators on one, and one of its floods was not
drained in the 120 s allowed. Each validator woke nearly on time, so nothing stretched, and the seal changed its leader every two or three heights
throughout. A lag now counts for more after repeated changes of view; without any lag of its own, a validator is as impatient as ever. The seed that had
failed then drained in 73 s, and one that had taken 96 s in 62.

The same check had first found that **balance reads** could take 95% of such a validator's time, since each went through all entries after its height.
They now share one pass, and rest after it.

## Rounds that keep coming

**Problem.** At full size with rounds of 220 ms, one change of epoch tipped the fleet into waits of seconds for 25 s (run 24). A round
costs about the same however little it holds, and committees kept their pace for a whole window while the seal fell behind. The seal's
leader then fenced slots whose certificates it had not had time to check, and members answered by showing every certificate to the fleet.

**Choice.** At most two rounds may be due and unsealed. A fleet that cannot keep the pace then makes longer, fuller rounds, which
cost less for each transfer. It is one condition in the clock. The same run then had a p99 of 1,246 ms, not 5,038 (25). The seal's leader
also no longer fences a slot whose certificate came in time and only awaits its check.

Three rounds in flight [were worse](the-wait.md#holding-rounds-back). With two, the limit binds only when a round takes over twice its length to be sealed.
