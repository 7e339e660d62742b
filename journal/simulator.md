# The simulator

Date: 2027-01-04. Commit: a4558fa. Status: current.

**Problem.** The protocol had been checked on paper only. A fault test on real processes takes many seconds, tries one
schedule, and cannot be run again the same way. `internal/lab/sim` runs the production validator, replica and writer in one
goroutine, on simulated links, clocks and disks, from one seed.

    go run ./cmd/tidewater-sim --seeds 100000                           a sweep; each seed draws its scenario
    go run ./cmd/tidewater-sim --scenario twins --seed 7 --trace        one run (--messages for every message)
    go test -tags long -run PlantedBugs -v ./internal/lab/sim           shows that it can fail

The sections up to [Shards](#shards) tell of the first consensus core. [The second core](#the-second-core) has the present state.

## Choices

**Check rules, not only outcomes.** A fork needs a broken rule *and* a rare schedule. So the referee also checks each vote as
it leaves: that its record is durable, that it contradicts no vote of any earlier life, and that no second value has votes
enough for the liars to complete its certificate. The first bug below would also need a power loss within one fsync to do
harm; the rule caught it in the eighth seed. The referee has its own quorum arithmetic and its own ledger, or a quorum of 19 would have agreed with itself.

**Liars wrap honest cores.** The other ways were switches in the core, which would put lying code in the product, or liars
written from nothing, which would know too little of the protocol to get far. A wrapper holds the keys and changes what goes in
and out. A coalition overhears all votes, adds its own, and shows the certificates to whom it likes.

**Bugs are planted with `go build -overlay`**, from diffs in `internal/lab/sim/testdata/planted`. The price is that a diff goes
stale when its line changes; the test then says so.

**Speed.** Messages go by pointer and votes use a linear model of BLS, except in one run in twenty (encoded) and one in
a thousand (real BLS). A seed first cost 99 ms (`go test -bench Seed`), a third of it in checking the same Ed25519 proposal
at every validator. Remembering valid signatures in package `keys` took sweeps from about 105 to about 50 ms a seed.

## What it found

| Seed | What happened | Now |
|---|---|---|
| forkers 8 | **Safety.** A postponed proposal was handled twice in one step. The second time repeated the vote, which left before its record had reached the journal. | A vote cannot be repeated until it has been drained. |
| crash 17 | A member that restarted inside a view reported for that view again, listing the view's own certificates. Its honest leader took that for a lie, and ignored it for 30 s. | It does not report. |
| crash 269 | A seal vote of the old view went to an asker of the new one, who shunned the voter. | Votes go only to askers of their view. |
| disks 329 | With no committee sending, voters' clocks stop at different rounds. The leader fenced three rounds at once, one voter could never accept that, and the fleet needed that voter: 50 s a block. | A header ends with the first round that most committees missed. |
| censors 68 | **The censorship bound was false.** Bundles age slowly while batches are full, and a leader could fill them for free with bundles that get skipped. | Only logged bundles count. |
| censors 57 | **Likewise.** A leader proposed the bundle every third round and let that slot fail. Each fence made the bundle young again, and two good slots paid off the strike. | That pardon is given once. |
| censors 171 | Nobody complained of a leader that dropped nonces. If liars led every committee, no writer could start and no validator rejoin, for ever. | Each member watches one nonce. |
| censors 52, 664 | In epochs of four rounds no bundle ever grew old enough for a complaint. My first fix counted neglected epochs in a row, and a bundle that went to and fro between two censors beat it. | In short epochs, one is enough. |

The two cases of shunning passed every promise. I saw them only as a p99 wait of 41 and 53 s in two scenarios, and then made
"no honest validator shuns another" a check of its own. In the first 3,000 seeds no censor came near the bound (9 of 28 rounds); the
attacks that broke it came from reading the pool's rules for what they forgive.

Seeds are kept in `testdata/regressions`, but a seed plays out differently after any change of timing. So four of these bugs
are also among the planted ones.

## Checks that failed and were wrong

- **disks 187.** A wiped member voted in a view that it had left. A report binds for the whole epoch, while a validator that
  rejoins abstains for one window. With f liars beside it, that can give one slot two certificates, as a captured committee can,
  and the seal settles it. For a while the referee counted such a member as one more faulty one. The protocol has since been fixed,
  and the excuse is gone: see [below](#three-excuses-taken-back).
- **amendments 2426.** One committee of five, two reserves, two members without journals. The fleet had its quorum and the
  committee did not, so only fences were sealed, 2.7 s each, and no nonce was ordered until the draw had seated the reserves:
  two minutes. My limit had counted four epochs at their usual length. For a while, time in just that state was allowed
  for. Nonces can now go in the header, and the allowance is gone.
- **The fuzzer** stalled the fleet by sending a true seal a moment before it was signed, which it had from a recording of the same
  run. Frames now wait until their signatures exist.

## Checks that were too weak

- A writer that says "not found" without a fresh seal survived 20,000 seeds, since clients looked up only their own keys. They
  now look up their rival's, and it is caught.
- Equivocators also sent certificates one vote short, and so were shunned within their first second. Only a quarter do now.

## Results

At commit a8132f9 (the rows marked * at c4a8410), on a busy 32-core EPYC. Every run passed. Waits are simulated, from offer to
verified answer, in four regions, with no time for computing.

| `go run ./cmd/tidewater-sim` | Simulated | Wait p50, p99 | Took |
|---|---|---|---|
| `--seeds 100000 --workers 8` | 342 h, 2.7 million blocks, 576 million messages | healthy seeds: 261, 428 ms | 14 min 19 s |
| `--scenario thirty --seeds 300` * | 65 min | | 64 s on 3 cores |
| `--scenario thirty-censors --seeds 100` | 19 min | | 30 s on 2 cores |
| `--scenario full-healthy` * (32 × 30) | 10 s | 322, 447 ms | 49 s |
| `--scenario full-dead` * (nine die in each committee) | 10 s | 364, 525 ms | 41 s |
| `--scenario full --seeds 6` * (liars and faults) | 108 s | 644 ms, 3.9 s | 225 s on 2 cores |

- **Censorship.** The closest to the bound was 28 of 41 rounds; with nine censors in a committee of 30, 46 of 208. The aim of two
  epochs is missed where epochs are very short: one bundle waited through five epoch changes, in a sweep whose epochs go down to
  four rounds. The bound is in rounds, and 208 is less than one usual epoch of 300.
- **Recovery** after the healing took at most 59 s, apart from the 1,048 runs that spent time with no working committee.
- **Rare branches**, by runs that reached them: a stored cursor doubted 8, a view forgotten with a disk 31, a restore abandoned 42,
  a false receipt 107, a header refused 276, a false source 352, power lost while restoring 515, a forged bundle skipped at the
  merge 583, a repeated one 4,377, a checkpoint restored 4,811, an old journal detected 9,665. Never reached: a full pool (only
  the flood test fills one), a discarded index and a restarted feed.
- **All 26 planted bugs are caught.** `FuzzMessages` ran 200,000 inputs in 100 s without a failure; many of those do not decode.

## What it does not cover

- Packages `node`, `mesh` and `store` are modelled, not run: the disk is a list of records that loses a suffix, and computing
  takes no time. Sending takes time only in the tests of congestion, and receiving never does. So it says little of overload, and
  nothing of one peer starving others of processor time.
- No account has a profile, nobody prunes, and no key is rotated. Amendments only add and remove validators.
- The censorship bound does not hold while batches are really full of newly logged bundles; ages then run 16 times slower.
- A wrong balance is not a failure once a committee has had more than f liars, since balances carry no proof.

## The last sweep

At b8ec374, after the reviews' fixes, seeds 1 to 102,000 were clean: 350 simulated hours, in six parts of
`tidewater-sim --seed N --seeds 17000`. The closest to the censorship bound was 27 of 41 rounds.
The rarest branches were a client doubting its stored
cursor (9 runs), a view forgotten with a disk (22), and a restore given up for a newer checkpoint (51).

At f1851bc, and again at 13dea14, the same 102,000 seeds were clean: 351 simulated hours each time. At f1851bc so were 1,000 each of
`counterfeit` and `stale-report`, 2,000 of `quick`, and two each of `full` and `full-dead`. The output in `c7b185c:results/checks/simulator.txt` is of these runs.

## Three excuses taken back

Three weaknesses were known at b7ceba8. Each got a test, written apart from its fix, that fails there.

| `go test ./internal/lab/sim -v -run` | At b7ceba8 | Now |
|---|---|---|
| `AStaleReport -seeds 2500` | 100 of 100 runs break the new rule; with that check off, all 100 fork the committee | none does |
| `NoWorkingCommittee -seeds 10000` | in 600 of 600 runs a member cannot rejoin within the epoch | all do, and vote within 19.2 s |
| `ABacklogDrains -seeds 1200` | 8 of 8 collapse: 20 s on, the oldest bundle has waited 16 to 22 s | see below |

**The fork.** Random storms reach a forgotten view in about one run of 5,000, and had never made a fork of it. So the scenario
`stale-report` plays the attack step by step. The referee now also holds each honest vote to its voter's earlier commit, by the
NewViews that the voter has seen. Two planted bugs, one without the rule and one with the wrong report's window, are caught.

**Congestion.** A host can now have an uplink, which its connections share evenly, each in order. The test has 4 × 7 validators,
batches of up to 2 MiB, and a load of 300 KiB a slot. After two seconds of trouble, no bundle may be older than a second within 20 s.

I first set the load at half of a leader's uplink. That failed with the fix too, and before any disturbance. A batch then takes
half a round to send, so a large one's certificates queue behind the next batch, and its slot is fenced. **The test runs at a
third**, the highest load tried at which b7ceba8 flows until it is disturbed. Runs that drained in time:

| | 33% of the uplink | 40% | 50% |
|---|---|---|---|
| Batches sized by what was certified in time | 146 of 150, median 7.2 s | 6 of 16 | 0 of 6 |
| **And** the next batch waits up to half a round for a large one's prepare certificate, and a fence cuts to at most 512 KiB, not to 256 | 150 of 150, median 5.2 s, longest 17 s | 14 of 16 | 0 of 16 |
| The first, with small messages passing batches (in the model only) | | 15 of 16 | 3 of 16 |

The first column is `-run ABacklogDrains -seeds 22500`. The others changed the uplink's rate and had bundles of 10 KiB, and the runs
of 16 did not require the load to flow beforehand. Aiming the estimate lower, smoothing it, and leaving the lead out of it did no
better. The second row was chosen on these same seeds. Its wait had no limit at first, and then one lost batch cost a leader its
place in 35 runs of 75. At 50% the first row avoids the collapse, but in the one run that I followed the waits grew to 6 s in 20 s. **So a backlog drains
up to about a third of the uplink, and not at half.** The next gain is in the mesh, where votes would have to pass batches.

The same test fails if a leader is deposed although its last window of slots was sealed in time, as happens in most runs if members
still expect whole batches. That check was wrong at first: it allowed one such leader, and took timeouts for charges of censorship.
Three runs in 50 failed it, and a probe in the members showed no such charge in any of them. It now leaves out slow blocks, and
allows none. **Three of the 150 runs still fail it** (seeds 34, 44 and 48). The probe again shows only timeouts: the log alone cannot
always tell why a leader went. It now asks the members, and all 150 pass; see the [second review](protocol-review.md#its-verdicts-on-changed-tests).

A censor that lets a slot be fenced, so that small batches count as full, went after 9 to 11 rounds in 74 runs of 75. In
the other (seed 44) it went after one round, which fails the test for having tested nothing. Without the rule about second turns it
lasted 23 rounds or more.

**Planted bugs.** All 28 are caught, but two needed work. One showed first as another failure than the expected one, so the hunt now
goes on until that appears. The other, skipped bundles that fill a batch, survived 20,000 seeds: the rule about second turns stops
that liar too. It is now hunted with batches that one bundle fills (`stuffers`).

Mixed seeds 1 to 20,000 were clean with the three fixes and no excuses, as were 1,000 each of `stale-report` and `stuffers`. The
slowest recovery took 41 s, counting the runs without a working committee. Seeds 1 to 6,000 were run again after the second row above.

## Shards

No storm made a batch large enough to be cut, so shards had met no fault. In `shards`, the sender gives one committee 270 KB about every fourth round, in
the storm and in the calm. Committees have 7 members mostly, and else 4, 6 or 30; `thirty-shards` has up to four of 30. Beside the usual faults and liars
there are three new ones, who all vote as usual. One keeps its shards, one shows false ones, and one deals falsely: no codeword, wrong hashes or length,
another batch under a true signature, two batches, another's shard, or none, to some seats or to all.

A new weight in the mix would have given most seeds another scenario. So every hundredth seed is set aside for `shards`, and the others play as before:
seeds 1 to 99 give the same report as at 71a92a3. Seeds 1 to 5,000 took 333 s of processor time both before and after.

| `go run ./cmd/tidewater-sim` | Failed | Runs that reached |
|---|---|---|
| `--scenario shards --seeds 3000` | 0 | a rebuild 2,962; a false shard 1,359; a false deal 743, each kind about 200; a committee's new view 2,190; an epoch's end 1,839; a rejoining 1,186 |
| `--scenario thirty-shards --seeds 100` | 0 | a rebuild 98 |
| `--seeds 5000` | 0 | |

It found no bug; those in [the review](protocol-review.md#a-fourth-review) came from reading. Two new planted bugs are caught within seconds, and all 31 are
caught. If shards are not checked against their hashes, an honest leader is shunned. If a rebuilt batch is not checked against its digest, the log gets a batch
that its certificate does not name.

`FuzzMessages` now starts from a run with a batch that is cut, but its shards are too large to mutate well. So `FuzzFragments`, in package `validator`, scripts
what one member hears, four bytes to a message. It ran 28,000 inputs in 45 s without a failure. Between real processes, `TestLargeBatchesTravelAsShards` commits
and audits such batches with one member of four dead. The real liar's lies about shards have a test of their own, but none between processes.

With shards, the drain test [runs at half of the uplink again](protocol-review.md#its-verdict-on-the-drain-test), and the wait in the second row of its table above is gone.

At 451f2f5 and again at 2622ec0, with shards and fillers, `go run ./cmd/tidewater-sim --seeds 102000` was clean: 351 simulated hours and 2.7 million blocks, in four minutes
(the report in `c7b185c:results/checks/simulator-2622ec0.txt` lists the rare branches). Two seeds each of `full` and `full-dead` (32 × 30) were clean at d634520. There are now 32 planted bugs.

At 5b80667, with staggering, the same 102,000 seeds were clean, and so were two seeds each of `full` and `full-dead` (the report in `c7b185c:results/checks/simulator-5b80667.txt`).

## The second core

**Problem.** The core was rewritten: a timetable of 50 ms rounds, waves, a committee's commit carried by its vote on the header, second
tries. The referee knew none of those rules, no liar attacked them, and no mixed seed had had more than ten committees.

**What changed.** Faults and clients keep their pace in *beats* of 200 ms, so every scenario is as long and as harsh as it was.

- The referee does its own arithmetic for the timetable and for each committee's quorum in an endorsement. It takes a member's vote on a
  header as that member's commit, which must be durable, and must have a quorum's prepares behind it. A voter must hold the whole block on
  disk, and the header's time must be near its clock. Each validator's own invariants are checked after every step.
- Liars that lead the seal get a state of their own, on which they execute any header that they like. A lie is then the only thing
  wrong with it. Editing a header without executing it would have tested only that a wrong hash is refused.
- Over a tenth of mixed seeds have 24 or 32 committees of four, on shared computers. Committees of 30 would cost about fifty times as much.
- The bound is now in elapsed time, since the timetable never slips. That counts stalls, which sealed rounds did not.

### What it found

No seed forked the log, or gave a wrong answer. All of these cost progress.

| Seed | What happened | Now |
|---|---|---|
| network 102 | After a storm the grace had doubled. Each new leader of the seal waited that long for certificates, and its voters did not, so no round was ever closed again. | It waits one plain grace. |
| amendments 3695 | A stall skipped a whole epoch. The next header then ended before the sealed round, and its own leader stopped. | It cannot go backwards. |
| spoilers 2277 | A leader said that every bundle was late. Its writer believed that for ever, and never told the committee. | The fourth time counts as a failure. |
| network 1992 | A committee was split between two views, and waited 17 s for one that never began. | A stale leader is told the view, and the grace is not doubled twice. |
| split-brain 1504 | A liar showed a leader the certificate that it was collecting. It stopped collecting, and announced nothing. | It announces that too. |
| many-committees 4475 | A header benches one committee, and never the last of a lane. With one lane withholding its commits, under a tenth of the *other* lanes' slots were sealed. | Leaders leave out a committee that has failed three second tries in a row: three quarters are sealed. |
| network 2581 | Voters waited out a doubled timeout for a header that was too old to vote for. | They complain at once. |
| stuffers 219 | With epochs of 0.8 s, a censor was deposed and seated again for ever, and its successor never had the nonce. | Members pass the nonce on. |
| the test of a backlog | Every new leader began with the largest batch allowed, and was fenced. | Batches grow a little past what has been ordered. |
| two transcripts | In a quiet network a leader that passed one slot early slept through the next. And a benched committee's batch made voters expect a seal that their leader did not owe. | Both are mended. No seed had failed for either: I saw them by reading. |

**Wrong guesses.** I first blamed the stop in `amendments 3695` on a second try that was dated before the header that it replaced. That
can happen, by reading, and is mended, but the seeds passed only because their timing had moved. A hunt for a planted bug met the stop again.
My first bound compared plans by pointer, took every block for a new epoch, and allowed 29 minutes; a p99 of two minutes gave that away.

My first cure for withheld commits left out every stalled committee after two second tries, and that fed a loop. A fence made members
depose a leader that was working. Its prepared slots could then not be committed, which cost a second try, which made more fences. The
scenario `no-slack` shows this: f of every committee are dead or withhold, and a storm passes. Over its first 240 seeds:

| | Longest wait of a bundle after the storm: mean, p90, most | Fences | Members entering a view |
|---|---|---|---|
| Leaving out all that were fenced in recent second tries | 912 ms, 2.1 s, 4.2 s | 11,097 | 12,522 |
| **Only those that failed three; no strike for a stalled committee's certified slot** | 766 ms, 1.5 s, 3.3 s | 6,464 | 8,506 |
| The same, with the second try at 4/5 of the voters' patience and not 2/3 (not taken) | 711 ms, 1.4 s, 2.4 s | 6,092 | 8,548 |

One check was wrong (`forkers 4141`). A vote on a header waits until it is asked for, so a member's report can overtake the commit that the
vote carries. That is safe if the report lists the commit's certificate, and the referee now allows exactly that.

### A cartel that adapts

In `cartel`, `nine-operators` and `full-nine-operators`, the f operators who come first in the seal's order read the log and every batch, and
forge nothing. The order is fixed, so they cannot frame their way back to the lead. They still found three ways to keep it:

1. They fenced idle slots, which no voter counts, until every committee had changed its view. Voters count only batches of the view that the log
   shows, so the cartel then left everything out, unblamed, for its whole epoch. Members now show such certificates down their columns.
2. They benched idle committees for nothing, until a lane had one, which counts as only one wrong. Only a second try may bench now.
3. They sealed each height before the complaints of it were counted. A voter that sees that happen stops voting for the leader.

`--scenario nine-operators --seeds 8` has 8 × 30 validators and 60 operators. Its longest wait was 8.0 s, against a bound of 46.6 s. The
honest client's p99 in those runs was 9.9 s, counting the start: **nine lying leaders in a row cost seconds, not milliseconds.**

### Results

At 2e59082, on a crowded machine:

| `go run ./cmd/tidewater-sim` | Simulated | Failed | Wait p50, p99 |
|---|---|---|---|
| `--seed 20001 --seeds 10000` | 33.7 h, 357,000 blocks, 174 million messages | **4**, below | healthy seeds: 167, 271 ms |
| `--scenario full-healthy` (32 × 30) | 10 s | 0 | 211, 297 ms |
| `--scenario full-dead` | 11 s | 0 | 233 ms, 1.1 s |
| `--scenario full` | 11 s | 0 | 284 ms, 1.6 s |
| `--scenario full-nine-operators` | 13 s; the victim's bundle waited 7.0 s | 0 | 246, 832 ms |

Each of the last four is one seed. The closest to the censorship bound was 5.79 of 5.8 s (`network 29850`), so the bound has no
slack for a committee of four. All 65 planted bugs have been caught, all but two within 600 seeds. Among them are a false signature on a known
statement, a check of only the first eleven committees, and rejoining on another's nonce, which no seed of the first simulator caught.

**Still failing:** `many-committees` 8166, 20555, 25476, 26642 and 28653, about one mixed seed in 2,500. All have epochs of 0.8 s, and in the three
that I traced a third of the fleet lies. A height then takes longer than an epoch, most headers skip one, and some transfer is not answered in 90 s.
No answer is wrong. Letting members keep an overdue bundle across epochs cured two of three, and was not taken. **Epochs must be much longer
than a change of view**; the usual one is a minute. Even with epochs of 6 s, one run took 93 s to recover (`many-committees 28054`).

At bd0488f, seeds 1 to 4,000, which `TestManySeeds` runs, had **four failures**. Three are of that kind (`many-committees` 570, 1344 and 2452). In
`network 1130` the only committee, with no liar, ordered nothing for 5.6 s after the healing, and so missed the bound. Its cause is not known yet.
