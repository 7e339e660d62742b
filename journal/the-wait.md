# Following the bottleneck to a second

Date: 2027-01-04. Commit: c953bbf. Status: superseded by [waves](waves.md).

**Problem.** On one large machine the first complete version answered in about 300 ms. On two-core machines, four
validators each, it collapsed: at 200,000/s the p99 was 23 s. Each validator records when a block passes each stage
(`/blocks`, summed up by `scripts/stages.py`), and that is how each step below was chosen. The runs are in
[results/](past-runs.md#runs-01-to-43). Each is a single run on machines whose speed varies, so only large differences count.

## Scaled down: 32 committees of 4, on 32 machines

| Run | Change | p99 | What the stages showed |
|---|---|---|---|
| 01 | First version, 200 ms rounds | 23,118 ms | Late headers caused view changes and fences, which caused more work |
| 02 | 300 ms rounds; a bundle every 50 ms, not 20 | 1,564 ms | Checking a header held the loop for up to 100 ms, and committee votes queued behind it |
| 03 | Execute batches as they arrive; check certificates a few at a time | 2,150 ms | **Worse.** A height took 335 ms, more than a round, so rounds queued for the seal |
| 04 | Previews; lateness hints; bundles' signatures checked together | 1,168 ms | From header to vote, 53 ms became 6 ms |

**Wrong guess: that the median machine matters.** Identical work took from 5.5 to 16 s of CPU on different machines. A
round waits for the slowest of 32 leaders, so the slow machines set the pace, and run 03's profile, taken on a quick one,
looked fine.

**Wrong guess: that transfers are the work.** Of a validator's 62 ms a round, 23 went to BLS and 8 to bundles' signatures;
execution was 12. A branch-free decoder for entries measured no faster, and was dropped. Cheaper certificates were
considered on paper and refused: sampling them is not safe, and a linear signature scheme would have been our own
cryptography. What worked was to move the checking into time that was being spent waiting anyway: the seal's leader
*previews* certificates once two thirds have come.

**Wrong guess: that one restart of the clock aligns an epoch.** The seal that restarts it reached validators over 100 ms
apart, and the latest leader then delayed every round for a minute. Wall clocks would fix that, but nothing may depend on
them. Hints from the seal's leader correct distance and slow machines as well.

## Full size: the length of a round

| Run | Round | p50 | p99 | Cores for a validator |
|---|---|---|---|---|
| 05 | 300 ms | 581 ms | 907 ms | 0.25 |
| 07, first 17 s | **250 ms** | 549 ms | 836 ms | 0.27 |
| 06, first 38 s | 200 ms | 614 ms | 1,163 ms | 0.29 |

A height takes 160 to 200 ms under load: four trips through the tree, and two fsyncs. With 200 ms rounds there is no slack,
and every burst leaves a queue. Run 06 also had its seal's leader on a slow machine, and 07's stretch has no change of
epoch, so 250 against 300 is not settled. We use 250 ms at this size. The default stays 200 ms, which is right on one site.

## Full size: the tail

Short runs met the target and the first long one did not (09: p99 1,262 ms). The bad seconds followed changes of epoch.

- **New leaders on slow machines** were fenced a few times before they were replaced. Certificates already say who is
  quick, since they hold the first twenty votes; succession now prefers those who are in nearly all of them. The seal's
  leader likewise drops aggregators that keep missing the quorum.
- **Bundles missed the new epoch's first round**, since they had to cross a new connection to get there. A bucket always
  moves to the next committee, so each leader keeps that one connection warm, and sends bundles ahead.

With a change of epoch every 15 s, four times the usual share of bad seconds, the p99 was then 918 ms once the first epoch's
leaders, who are chosen blind, had been sorted out, and 1,098 ms with them (10).

## Liars

A liar that led the seal and held each header for 525 ms stayed under every limit for 55 s (08: p99 3,533 ms). The limit was
on the whole height. There is now also one on the leader's own part, and a failed leader's operator stays back for eight
epochs, not one. With the same liars the p99 was 1,284 ms (11). A liar that learns the new limit can still add about 200 ms
to each height; that has not been measured. Some liars lost their places before the load began, in both runs.

Those runs showed a fault of my own. After one unfair-looking fence, every member and a sixteenth of all witnesses sent each
certificate to the seal's leader: some 2,900 messages a round. It fell behind, fenced more, and was replaced, five times in
twenty idle seconds. Now about four members and four witnesses do so.

## A quarter of the fleet wiped

Catch-up ran as fast as it could, with one wiped validator on every machine, and the log all but stopped for a minute, twice
(09: p99 23 s). Giving way on the validator's own loop was not enough, because the cost falls on the machine. Fetching is
now paced by the log's own rate (`internal/catchup/pace.go`): about 18 MiB/s beside 200,000 transfers a second, and
unlimited beside an idle log.

With that, 97% of the rate held over the next 110 s (12), but the p99 was still 7 s. While 240 abstain, a seal needs 640 of the
other 720, and so it needs the slow machines. A slower pace would shorten those waits and lengthen the time without slack; only
this one pace was tried.

Run 12 has all of these changes: over 330 healthy seconds, p99 844 ms, and 926 ms for the worst processor. A repeat of the wipe with
four committees then collapsed (16); that story is in [overload.md](overload.md).

## Slower machines

The second time at full size, the machines were slower, and the code of run 12 collapsed on them with no fault at all (22). So 844 ms
had been measured with no slack. What brought it back, in order:

| Run | Change | What the stages and profiles had shown |
|---|---|---|
| 19 | [Fewer wake-ups](wake-ups.md) | Three context switches in five were the runtime's own |
| 21 | [Two thirds check each certificate](checking-certificates.md) | That was 37% of a validator's CPU |
| 25 | [Two rounds in flight](overload.md#rounds-that-keep-coming) | A late seal did not slow the committees, so it never caught up |
| 29 | Connections are made before they are needed, and not all at once | See below |

**Changes of epoch** were then the whole tail: the p99 of those seconds was 1.2 to 1.9 s, among others of 0.8 (25, 26). In an epoch's first
round, the last certificate reached the seal's leader after 490 to 650 ms, against the usual 200. A new leader dialled it only when it had a certificate to send,
and in that same second every validator was shaking hands with its committee of the *next* epoch. The first now happens at once, and the second
at a time of each validator's own in mid-epoch. In run 29 the worst second of each change had a p99 of 0.8 to 1.4 s for the busiest processor. The barrier itself costs about 200 ms.

Run 29 gave 844 ms again, by coincidence, and 860 ms for the worst processor. The highest rate under 2 s went from 300,000 to 400,000 a second.
Shorter rounds (18, 25) and a shorter grace (23) gained nothing.

**Wrong guess: that 32 committees of 4 stand in for 32 of 30.** They carry the same bytes, and with rounds of 200 ms gave a p99 of 598 ms. The same
settings at full size gave 1,423 (18). A seal takes 130 ms among 120 validators and 230 among 960, and so no longer fits in the round.

## A third set of machines

Run 29 was repeated on nearly the final code and fresh machines (35), to see the wipe after its last fix. **It missed both targets.** Healthy, the p99 was
1,294 ms without the busiest processor. After the wipe, that processor fell 71 s behind. Beside run 29, over the healthy part:

| | 29 | 35 |
|---|---|---|
| Cores for a validator, for about the same work | 0.209 | 0.241 |
| Median from a round's due time to its last batch | 76 ms | 173 ms |
| From the header to a quorum's prepares, at the seal's leader | 75 ms | 189 ms |
| From there to the seal | 89 ms | 83 ms |
| Between seals | 250 ms | 302 ms |

Everything that needs CPU was slower, and the phase that needs none was not, so I believe that it is the machines. But the code had changed too, and no
run of ae70e5d on those machines separates the two. That control is the first thing to do. What the run suggested (the first two are taken up below):

- Once the limit of two rounds in flight binds, each round starts with a seal's arrival, so its batches and the next header compete for the same moment.
  Three in flight, or a round that lengthens smoothly, may do better.
- With rounds of over a second, the busiest processor is held by its own limit of three quarters of a batch in flight to each committee. That would
  explain why it alone fell behind. The limit should follow the time between seals.
- An epoch is counted in rounds, so the slow one lasted over two minutes, and its weak committees kept their seats.
- Catching up is paced by the log's rate, not by how long seals take, which is the better sign of a fleet in trouble.

## Holding rounds back

**Wrong guess: that run 35's batches and headers were in each other's way.** If so, it would help to let a round fall due only when the header before it
has been accepted. That and three rounds in flight were built (ef24d95, chosen by `TW_X`; taken out again in 27c4cf0) and tried at 32 × 4 on 32 machines, with
15 million accounts, for 25 s each ([run 36](past-runs.md#runs-01-to-43)). A busy loop on every machine gave nearly the stages of run 35: 154 ms to the last batch, 187 to a quorum's
prepares, and 296 between seals.

| p99, ms (and the nominal round) | Quiet machines | With a busy loop |
|---|---|---|
| **Two in flight, as before** | 1,015 (250), 852 (200), 1,147 (140) | 1,266 (250), 1,267 (180) |
| Three in flight | 1,160 (140) | 1,794 (180) |
| Held for half a round at most, until the header is accepted | 884 (140) | 1,562 (180) |
| The same, until it is prepared | 1,186 (140) | 1,658 (180) |
| Held for a grace at most | 863 (200), 818 (140) | 1,283 (200) |
| The same, and no leader proposes early | 868 (200), 849 (140) | 1,679 (200) |

The two short holds came from a working copy just before that commit. Each figure is one run, and a single fence moves it by 200 ms. Holding may make too short a round harmless, but it did not beat a well-chosen one, and on the
busy machines it gained nothing. Whatever the rule, seals came every 210 to 255 ms on the quiet machines and every 285 to 330 on the busy ones. **The pace is
the CPU that a round costs on the slower machines**, and no schedule changes that.

These runs are also a control of sorts. On the same quiet machines, the median wait before the wipe was 664 ms at ae70e5d, and 721 and 729 ms at two later commits
(37 to 39), where an earlier set had given this shape a p99 of 598 ms. So the machines differ by more than the commits do.

One waste did show in a profile of an overloaded network: 4% of the CPU went to undoing work done ahead of a header, and more to doing it again. A benched committee's
leader proposes an empty batch in every round, and its fence made the whole round's guess wrong, for as long as the bench lasted. Empty batches are no longer part of the guess,
and a committee that has been fenced twice in a row is expected to be again (0bcf522). That change was not timed by itself.
`TestTheWorkAheadPassesOverAStuckCommittee` shows that the work is kept.

## The checkpoint's minute

The next run at full size [filled its disks](past-runs.md#runs-01-to-43) (41), but until then it showed something that was in the older ones too. The worst minute is
the one in which a checkpoint is scanned, when each validator copies, hashes and writes 20 MiB a second beside a log of 5.

| Run | p99 from 110 to 200 s | While scanning |
|---|---|---|
| 29 | 786 ms | 958 ms (240 to 290 s) |
| 35, without the busiest processor | 1,114 ms | 1,262 ms (240 to 290 s) |
| 41, that processor alone, with sixteen validators on a nearly full disk | 877 ms | 1,442 ms (210 to 248 s) |

    git show ce3d5c5:results/29-long-and-wipe.json.gz > run.json.gz
    tidewater bench merge run.json.gz --range 110s..200s,240s..290s

A scan takes one epoch of every four. Spreading it over three is not built: the pace is part of what headers seal, so it needs a new version of the log, and
a wiped validator would have three epochs' blocks to add, where the wipe already misses its target.

A profile showed that the scan took 6 ms of the loop after each seal, before any receipt could leave, and that four fifths of that was hashing. Chunks are now only copied
then, and hashed in free moments (cdb8e56); the store also stopped allocating a copy of each. Sixteen validators ran on five cores of a Xeon at the full pace of a scan, with ce3266d and cdb8e56 in turn:

    taskset -c 0-4 tidewater dev --dir net --gateways 0 --committees 4 --committee-size 4 --processors 60 --accounts 75000000 --epoch 30s --checkpoint-epochs 1 --round 250ms
    taskset -c 16-31 tidewater bench --dir net --rate 200000 --duration 50s --cost --range 5s..25s,30s..50s

| What the scan added, in three unaudited runs | To p50, ms | To p99, ms |
|---|---|---|
| Hashed after the seal | 17, 8, 17 | 12, 0, 20 |
| Hashed in free moments | 0, 4, 4 | −4, 12, 0 |

The median gained, and the p99 is within the noise. **This does not reproduce the fleet's 150 to 570 ms**, so that probably lies in what this trial lacks: slow disks, or machines with no CPU to spare.

## What would reach 500 ms

Nothing that was built. These were weighed on paper:

- **Seals that overlap, with only some committees in each round.** Rounds of 80 ms might reach 500. But the seal's leader and aggregators
  would need more than their half of a core, and a bundle that missed its committee's turn would wait for three more rounds.
- **Dropping the committees' second phase**, since the seal overrides their decisions anyway. It would save about 50 ms, and they would no longer run PBFT.
- **Bundles cut just before their round.** That halves their signatures, but a writer that is a little late loses a whole round, and writers are late in just the
  bursts that set the p99.
