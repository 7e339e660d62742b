# Large batches travel as shards

Date: 2027-01-04. Commit: 40c4e6c. Status: current.

*The code now calls them fragments, and the setting that the entry mentions is gone. The figures are from before [waves](waves.md).*

**Problem.** With few committees a batch is large, and its leader sent it to every member: 32 copies at 4 × 30, while each member sent 3.
The simulator's test of a backlog was written for a load that takes half of a leader's uplink. It failed there in 16 runs of 16, half of them before
any disturbance, since a slot's certificates queued behind the next batch. For a while it [ran at a third instead](simulator.md), which its second
reader rightly called a weaker test.

| Option | Runs that pass at half | Verdict |
|---|---|---|
| [Size batches by their delay](overload.md#batches-too-large-to-send) | 0 of 16 | Kept, since any uplink can be too slow, but not enough |
| Let votes pass batches on a connection | 3 of 16, in the model only | The bytes still have to leave |
| Relay through a few members | Not built | A silent relay costs a quorum, and a timeout to find it |
| **Cut the batch with an erasure code; members show each other their shards** | **150 of 150**, median 2.75 s, longest 6.65 s | Chosen (71a92a3) |

    go test ./internal/lab/sim -run ABacklogDrains -seeds 22500 -v

Any half of the shards give the batch back, so nobody is trusted and there is no timer. A quorum less its leader would have been enough to ask for, and
would send a fifth fewer bytes, but then a committee at its limit would need every one of its links. Shards need no signatures: the leader gives each
member the hashes of all, and what they rebuild must have the digest that it signed. The code is Reed-Solomon, from a library.

**What it costs.** An extra hop, 28 more messages each way, and the members' share of the bytes. So only batches over 256 KiB are cut, and with
32 committees and the default limit none is. At 4 × 30 and 200,000/s about half are:

| p99, ms | Whole (8cbc699) | Shards |
|---|---|---|
| 30 machines in four regions, taking turns ([run 40](past-runs.md#runs-01-to-43), 3c31f63) | 693, 720, 847 | 663, 796, 724 |
| [One machine](baseline.md#with-shards), taking turns (730b933) | 562, 554, 537, 537 | 603, 632, 561, 561 |

So on quick links shards gain nothing, and on one machine, where a link costs nothing, they **lose about 35 ms**. On the real machines a validator used
0.22 core with its share of the network, against 0.19. We pay that for the backlog that drains. Cutting only when sending has been slow was considered, but a leader cannot
tell a slow link from a busy processor, and on one machine it would cut in just the bursts that set the p99. Letting a leader [earn the right to send more whole](bursts.md) was built later, and failed when a link slowed; there is now a setting instead.

**Wrong guess: that the limit was the order of messages.** It was the bytes. A backlog still drains only while what a leader *really* sends takes about a
third of its uplink; shards make that 4.5 copies in place of 9 with committees of 7, and 5 in place of 32 with committees of 30. The
[review](protocol-review.md#its-verdict-on-the-drain-test) has those runs. It also found that holding a batch back for the last one's certificate no longer did anything, and that rule is gone.
