# A hostile review of the protocol

Date: 2027-01-04. Commit: 38bf17d. Status: superseded by [review-of-the-core](review-of-the-core.md).

**Problem.** The simulator had run 100,000 clean seeds, but its liars do what their author thought of. So someone who had not
written the code read packages `pbft`, `validator`, `chain`, `epoch`, `journal`, `ledger` and `proof`, and asked of each message:
what if a liar sends this, well signed, a thousand times, or at the worst moment?

**Result.** No way to fork the log, lose a commit, log a transfer twice or forge a receipt was found. That is one reading, and not
a proof. There were many ways to stop or slow the log. Each test below was run, and failed, before its fix.

    go test ./internal/pbft ./internal/validator ./internal/epoch ./ledger

Most tests put one real validator on trial (`internal/validator/trial_test.go`), with the test signing for everyone else. Liars in
the simulator were the other choice; but these attacks need exact aim, and the simulator does not charge for computing.

## Stalls

| What was wrong | Now | Test | Commit |
|---|---|---|---|
| **One** liar signed over 60 different reports. The honest new leader put them all in its NewView, which was then over the limit, and every member shunned it. | A report is taken only if it adds a reporter. | ALiarCannotSpoilAnHonestNewView | 1d8e8d9 |
| A captured committee certified the digest of another slot's batch. The seal's leader could not execute that, and stopped its process; so would each successor. | The slot is fenced. | ACapturedCommitteeCertifiesAnotherSlotsBatch | a3ec601 |
| A false draft named a true batch for a later round. That batch could then not be fetched for its own round, for good if a header with it was locked. | Wants are kept by slot and digest. | AFalseDraftCannotBlockAFetch | 85586c0 |
| After a blackout, a quorum's complaints or reports passed for forgotten votes, so one liar could make validators distrust intact journals. | Only prepares and commits count. | OnlyForgottenVotesShowAJournalToBeOld | 4a36db9 |
| A **processor** had a bundle pooled and then made it cease to be genuine, by a swap or by rotations. Leaders would keep proposing it and members refusing the batch, in every committee at once. | Votes no longer depend on state: a false grant is a strike, and execution skips it. Pools drop such bundles. | ABundleThatStopsBeingGenuine | 43f4e7a |
| A processor filled its share of the leader's pool, and gave the members a bundle to complain about. | What members pass on has a larger share. Filling that too resets the processor's ages. | AFullShareDoesNotKeepOut…, AProcessorThatFloods… | 43f4e7a |
| The key before a rotation could still get bundles pooled, so its thief could take the place of the next swap. | It cannot. | ARetiredKeyGetsNothingPooled | 69c5ed7 |

## Censorship

| What was wrong | Now | Test | Commit |
|---|---|---|---|
| **The seal's leader could censor for ever**, by fencing each slot that held the bundle, with a header sent before anyone knew the slot to be certified. | It does not stay after an epoch in which a sixteenth (1 in two windows) of some committee's slots were fenced. | ASealLeaderThatKeepsFencingDoesNotStay; in the simulator, ACensoringSealLeaderLastsOneEpoch | b426f2d |
| While any committee was benched, no fence counted as unfair. | Only the benched one's are free. | UnfairFencesCountWhileACommitteeIsBenched | 793c57e |
| An aggregator that hid headers from its row, and sent only liars' votes, was never replaced. | Its sums must hold a quorum of the row. | AnAggregatorMustSpeakForItsRow | cbfa005 |

For the first, I weighed a stricter rule of timing. But a voter does not know when the leader had a third of the certificates, so
any such rule either leaves a gap or lets slow committees frame an honest leader; and one fence in three rounds never adds up to
enough strikes. Changing the leader in every epoch would hand the seal to a liar even when nothing is wrong. In the simulator
(4 × 7, epochs of 60 rounds, four seeds) the bundle was logged in round 61 three times and in round 23 once. Without the rule, those
three runs were still censored when I stopped them in round 120. My first version of that attack passed without the rule, since
the liar came to lead the bundle's committee and its honest core let the bundle through.

## Time and memory

| What was wrong | Now | Test | Commit |
|---|---|---|---|
| A NewView of the fleet could hold 1,920 reports, each checked before a false one was noticed. | Each statement once, stopping at the first false one. | APaddedNewViewCostsAFewChecks | 3df3e0a |
| Well-signed complaints for 100 views cost any member of the liars' row 100 pairings, again and again. | An aggregator sums only what more than f of its row say, and remembers the sum. | ComplaintsCannotKeepAnAggregatorBusy | 4d34efc |
| 100 forged seals cost 100 pairings and the sender nothing; 100 forged certificates cost 200. | The first forgery ends the checking. | ForgeriesCostAFewChecksForEachLiar | 884bf70 |
| One liar could push honest certificates and early messages out of their queues. | Whoever holds most makes way. | LiarsCannotCrowdOut… | 884bf70 |
| Any member could have the whole fleet store, check and execute a batch of some far view. | Only a source can. | StrangersCannotPushBatches… | 0561b39 |
| The bundles of batches that lost were kept until a free moment came. | They go with their round. | BatchesThatLostAreNotKeptForChecking | 4d34efc |

## Known before

| What was wrong | Now | Test | Commit |
|---|---|---|---|
| After B → C → B, the rotation B → C could be replayed. | No key comes back; a book lists up to 4,096 retired ones. A counter in the signature would have changed a rotation's bytes between retries. | AKeyNeverComesBack | 7881494 |
| The rules allowed 256 MB in a round, more than an update can carry. | 16 MiB. | ARoundMustFitInABlock | 1a02dae |
| An entry's JSON left out account 0:0. | It always has both accounts. | JSONShowsTheFirstAccount | 1a02dae |
| The draw could leave an operator a seat over its share. | The first seating swaps along a chain of columns, which always succeeds; dealing a column never undoes that. | SmallShapes, strict again | 835390a |

Package `pbft` now has tests of its own. `TestTheNineteenOfThirtyFork` tries every split of the honest: nine liars never get two
digests decided, and ten do.

## Tests that were changed after they had failed

| Change | As strict? | Verdict |
|---|---|---|
| A second committee certificate is excused after a lost disk (disks 187) | **No.** Once any disk had been harmed, all that member's later promises were void, and one slip excused every fork of that committee for the epoch, even with no liars. | The reason is sound: the seal picks one certificate, and all the promises rest on the seal. Abstaining for the rest of the epoch would close the gap, at up to a minute for each wiped member. Now only promises made *before* the harm are released, and the member counts as one more faulty one: with at most f in all, a fork fails the run (e012cf4). |
| Time is allowed for a starved fleet (amendments 2426) | **No**: up to 112 or 224 s more. It also applied while liars kept a committee working. | It excuses a real weakness, **not fixed**: rejoining needs a working committee. The cure, nonces in the header, changes the log's format. The promise is in epochs, and holds. The allowance now needs a block of nothing but fences, and ends after five epochs (e012cf4). A new test goes straight to that state: all of 600 runs recovered, 598 by epoch 3 and two in epoch 4 (`go test ./internal/sim -run AStarved -v -seeds 10000`). |
| An operator may have one seat too many (SmallShapes) | **No.** | It hid a bug. Fixed, and restored. |
| The fuzzer's frames wait until their signatures exist | Yes, for anything that a liar can do. | Sound. |
| Transcripts leave out senders, sizes and repeats; `blackout` and `fence` were rewritten | Yes in what they are for: the order of events, who votes when, and the referee's checks. In `blackout` the wiped member still abstains to round 12. | Sound. `fence` changed with the new rule for the seal's leader. |
| A validator that resumes from a rolled-back journal counts as faulty | It is the stated model, and stays within f. | Sound. |
| Patience went from 90 s to 90 s and four epochs; the long sweep from 10,000 seeds to 3,000 | No, but the first came before the core ran, and the second saves time. | Neither answered a failure that I could find. |

The history of `e2e` showed no limit that was loosened.

Later changes, and this review's own, were checked by someone who wrote none of them:

| Change | As strict? | Verdict |
|---|---|---|
| The `full` fault of `check` keeps taking any room that appears (76c4e56; seed 406630059) | Yes: the same validators must stop, with the same exit codes and patience, and vote again. | The test was wrong. The two that did not stop were killed after two minutes, and then loaded heights 431 and 432 from intact journals; one that had stopped loaded 267. So about 90,000 more transfers had reached disks with 256 KiB to spare, which were therefore not full. The sparse checkpoint fits (31 chunks of 256 KiB), but the disks were not kept, so that cause is inferred. The write that fails will now more often be the journal's than a checkpoint's; `TestFailedWriteStopsTheStore` covers the store's other writes. |
| The referee excuses less (e012cf4) | Stricter than what it replaced: each excuse is a part of the old one. It remains weaker than the tests that first failed. | Sound. A forgotten promise is one that the old rule excused too, a fork of the seal is never excused, and the starved fleet's allowance only gained conditions. What is still excused is listed with [the known limits](../docs/reference/limits.md). |
| `fence` was rewritten twice (b426f2d, c6156d1) | Yes: the same commands, compared exactly. The fences, the epoch's early end and the bench are unchanged. | Sound. The first shows the seal passing from v0 to v5, as the new rule demands. The second changes only the order of successors. It shows the dead v1 and v2 ranked before the slow but living v6, since a fenced committee's members gather no tardiness. That costs only time. |
| `TestLiarsCostTimeButNoAnswer` founds networks until the liars lead a committee as well as the seal (b8ec374) | Yes: the same lies, load, patience and audit, and the liars start with more power. Liars that lead only the seal are no longer tried here. | The test was wrong. In the failed run all 17 runs of load were answered and audited, with a p99 of at most 340 ms. The liars logged `slow`, `fence` and `withhold`, and lost the seal at height 6; only `censor` was missing. That they never led a committee is inferred from this, and is what the ranking of successors intends. If leaders change during the restart it can still fail in this way, but cannot pass wrongly. |
| `.ci/run` fuzzes from an empty cache (e66c939) | Yes for what a liar can do. It gives up the 800 or so inputs that earlier runs had gathered, which a fresh machine never had. | The diagnosis is right, and hides no bug. On replay, the input is v0's own draft for height 2 at c4a8410 (digest 002807), where it passes. At 3cc73c9 and 47e24ce v0 signs d3778f instead, so the input is a second true signature, and the proof of equivocation is correct. **The cure is incomplete:** the stored input `c3d9565f…` has that same old signature, on a header with two bytes changed. As it is, it passed 20 of 20 replays at various moments, but no longer tests what it was kept for. With those two bytes set to zero, 4 of 20 gave the false alarm, and the fuzzer can make that change from an empty cache. That input should go. The other seeds are recorded afresh in each run. |
| `TestLiarsCostTimeButNoAnswer` failed again on two cores, with every answer right but `censor` never told. It now goes on to another network, up to eight; and the stale fuzzing input above is deleted (38314c4) | Yes for answers: the checks are the same, and a failure is never retried. It no longer sees faults after a network's second load, or a regression that unseats leaders at most restarts but not all. | Accepted by a second reader, on reading alone. Why the liar lost its lead is inferred: the logs were not kept, so a needless view change after the restart is not ruled out. |

## The two excuses, removed

Both weaknesses in the first table are now fixed in the protocol. The checks were restored by someone who did not write the fixes;
[the simulator's journal](simulator.md#three-excuses-taken-back) has the runs. No transcript changed.

| Check | As strict as at first? | Verdict |
|---|---|---|
| Patience (amendments 2426) | **Yes.** The allowance is deleted, and such runs count among the slowest again. The directed test now wants every nonce sealed within the epoch, where it allowed five. | Sound. A lying leader of the seal can ignore a hail, for as long as it leads. |
| Two digests for a slot (disks 187) | **Yes.** With at most f liars a fork fails the run, whatever disks were lost. | Sound, by the argument below. |
| No vote below a reported view | **No, in one respect.** Such a vote passes in a committee if the disk was harmed after the report *and* the slot is beyond that report's window. The protocol no longer promises more. | Two checks are new: no vote on a slot below a view in which the member has voted on it, and no vote against its own commit unless a NewView that it saw releases it. |

**The argument for the rule *Keep*.** Let a quorum commit A in view u, and let v be the first later view in which a quorum prepares
B. The two share an honest member. Had it lost its disk between its two votes it would have abstained from the slot, so it
remembers the first. If every report in its NewView covers the slot, one is from an honest member of A's quorum, which committed
before it reported, since even a lost disk keeps it out of that window; so the NewView locks A. If not, it needs a certificate for
B from view u or later and before v, and there is none. Each member argues from its own NewView, so a leader gains nothing by
showing several. I found no hole. As before, a validator that *resumes* from a rolled-back journal counts as faulty.

The rule can cost time. One liar's report with a low base puts every slot beyond reach, and a slot that some have committed and
the NewView does not lock may then find no quorum. It is fenced.

## A second review

Another reader, who had written none of it, went over the core again, and hardest over what was new since b7ceba8. **Nothing was found
that gives a wrong answer, loses data or panics.** Each test below failed before its fix.

| What was wrong | Now | Test | Commit |
|---|---|---|---|
| **Liars could keep a hail out for as long as the leader led.** A changed nonce kept its sender's place, so 64 that changed theirs during each seal held every place in the header. | A new nonce goes to the back. | LiarsCannotKeepTheirPlacesAmongHails | a76f181 |
| A committee's liars could pad a false NewView with true certificates of sealed rounds. One message cost 296 pairings with a window of 4, and more with a larger one. That would also have made its victims patient. | Each report must add a reporter. Certificates up to the floor lock nothing, and are not checked. The same message costs at most 10. | OldCertificatesCannotPadANewView | a76f181 |
| One liar could do the same to a new leader, report by report. | One report from each member. | OldCertificatesCannotKeepANewLeaderBusy | a76f181 |
| A lag at an epoch's start gave each silent successor up to 1.2 s, not 150 ms, for the whole epoch. | That timeout follows the others. | ALagDoesNotLastForTheEpoch | a76f181 |
| A validator that was short of CPU waited 8 s for the seal's leader, but only 2 s before trusting its journal. | Resuming waits at least as long. | StretchedTimeoutsStillAgree | a76f181 |
| Members complained of a nonce after nine rounds, which assumed a window of 8. With 16, an honest leader may have had no slot for it. | They wait for a window and a round, if that is longer. | ANonceMayWaitForAWholeWindow | a76f181 |
| A new leader was charged with censorship for rounds that were due before it took over. | Those age no bundle. | ANewLeaderIsNotBlamedForOverdueRounds | b7bf544 |

Read, with nothing found: the rule *Keep*; rejoining by a hailed nonce, which is as fresh as one in a batch; the field's encoding and JSON;
BLS `Verify` and the keyring, with keys that cancel too; the pace of catching up; the scan's cap; and the timer slack. Patience reads
the monotonic clock, so setting the time does not move it. None of that was tested under load.

**Rounds of 100 ms, with a window of 16.** Three new scenarios leave the others' seeds alone. `quick` (3,000 seeds, liars and every fault),
`quick-censors` (1,000) and `quick-healthy` (500) were all clean, and no bundle used half of the censorship bound. They showed one cost:
recovery took up to 75 s, against 27 s in 3,000 mixed seeds. See the list below.

    go run ./cmd/tidewater-sim --scenario quick --seeds 3000

### Its verdicts on changed tests

| Change | As strict? | Verdict |
|---|---|---|
| The drain test's load went from 50% of the uplink to 33% | **No.** | The test was right and the system falls short, so this is a miss, and is listed below. It is still a test that b7ceba8 fails. |
| Its check for a leader deposed without cause became the event `censorship_suspected`, silent for a window after a fence | **No.** In 10 of 40 runs members made charges that it hid, and a charge that began in that window was never reported. | Now only a fence in the very last slot excuses one (acfc7a7). That failed 1 run of 150, and so found the last bug above; all 150 pass since its fix. If members expect whole batches, 10 runs of 10 fail. It does take the core's word. |
| `TestAFenceDoesNotShieldACensor` tolerates one run in 20 that tests nothing | Yes for the bound on the censor; **no** in that a seed could show nothing. | In seed 44 the lost slot does bring the leader down before it censors. Such a seed must now show something with the next slot, and the limit of one in 20 stays (acfc7a7). All 75 last 9 to 11 rounds. |
| The hunt for a planted bug goes on for 100 failures, not 3 | Yes: the expected failure must still appear. | Sound. But the pattern was also tried on the scenario's name, so `fork` matched any failure of `forkers`. It no longer is (acfc7a7), and all 28 are caught. |
| `skipped-bundles-fill-a-batch` moved to `stuffers` | Yes. | Sound. In `censors` a second rule now stops that liar, so the bug could not show. |
| Votes below a reported view | As the table above says, and **no** in one more respect: any NewView that a member was shown released its commit, even a forged or empty one. | The excuse after a lost disk is no wider than the protocol's. A NewView must now have a quorum's true signatures (acfc7a7). |

That last check catches the planted bug `new-view-without-a-quorum` before it can fork anything, so its expected failure was changed from
`fork` to `nothing released it` (efec8e8). The third review has read that change.

## A third review

A third reader went over the changes from de9a571 to ae70e5d: certificates that a third of the fleet is excused from checking, two rounds
in flight, fences that wait for checking, and meeting the next committee in mid-epoch. **Nothing was found that gives a wrong answer.**
Two things cost time. Each test failed before its fix.

| What was wrong | Now | Test | Commit |
|---|---|---|---|
| **One certificate could silence a new leader of the seal.** It checked none while it held an earlier view's header, and fenced nothing while one that came in time was unchecked. So it proposed nothing in its view. A forged one would do, and could be sent to each successor. | The leader always checks. | AnUncheckedCertificateCannotSilenceANewSealLeader | c54549d |
| A draft with false certificates, of just those committees that a voter was excused from, made it take a whole window of rounds for sent. By its rules the next leader's headers would then be late. | Only a round that is due is excused. In `full-healthy`, seed 1, that took away none of 671,928 excuses. | ExcusedCertificatesCannotMoveTheClock | 3db1f8e |

**Why no false certificate is sealed.** Take the first quorum of prepares for a header, in any view. Until then nothing vouched for it, so each
honest voter checked all that it is not excused from, and after a restart did so again. Who is excused depends only on the height's roster and
plan. The excused and f liars are one short of a quorum, so an honest voter checked each certificate. The header's hash covers the certificates'
signatures, so that voter saw the very bytes that everyone stores. Locks, fetched headers and seals all come after such a quorum. An unchecked
certificate never becomes a slot's own, and so is neither passed on nor held against a leader. It can make a voter fetch and execute a batch in vain.

In the new scenario `counterfeit`, f liars vote for anything, and their leader claims that a committee decided nil. All of 1,000 seeds were clean, and
in 745 a header was refused. With one validator too many excused, the false certificate reaches the log (planted bug `one-too-many-excused`).
Its fleets are too small for previews. At 3db1f8e, 4,000 mixed seeds and 1,000 of `quick` were clean too, and all 29 planted bugs were caught.

    go run ./cmd/tidewater-sim --scenario counterfeit --seeds 1000

Read, with nothing found: two rounds in flight (the round after a seal can always fall due, and fences need no more), and the mid-epoch meeting.

### Its verdicts on changed tests

| Change | As strict? | Verdict |
|---|---|---|
| `new-view-without-a-quorum` expects `nothing released it`, not `fork` (efec8e8) | Yes: the same bug must be caught, at an earlier step. | Sound. With the referee's new check taken out, that bug still forks `split-brain` (seeds 65, 165, 188 and more). Other planted bugs still test the check for forks. |
| Two tests of handshakes call `forgetHosts` first (f282230) | Yes. The roster now makes the test's host a member's, so without it one test has no stranger and the other cannot fail for its own reason. | Sound. They fail if nothing is rationed, if a member has no allowance of its own, or if a proved key does not earn one. A new test fails if the roster's hosts are not expected. |
| The second review's tightenings (acfc7a7) | Yes: each excuses only a part of what was excused before. | Sound, by reading. Two gaps remain. The referee checks a report's signature, but not that its contents are those signed; a fork that followed would still fail the run. And the drain test still takes the core's word for censorship. |
| The drain test's load, tried again at 50% of the uplink | The test stays at 33%. | Still a miss with two rounds in flight: 0 of 16 runs pass, and 8 of them fail before any disturbance. |

## A fourth review

A reader who had written neither went over batches in shards (71a92a3) and the writer's fillers (02e17ba). **Nothing was found that gives a
wrong answer, blames an honest validator or panics.** The first three tests failed before their fix, 7a61814.

| What was wrong | Now | Test |
|---|---|---|
| A member showed any shard of its leader's to 28 others: unsigned, of the wrong length, of a tiny batch, and even in networks where no batch is ever cut. With hashes that no other shard had, nothing was rebuilt and nobody blamed. | It first checks the signature and the lengths, and shuns a leader that fails. Where batches end at 256 KiB, any shard is malformed. | AMemberShowsNoShardThatItCanTellIsFalse |
| **Equivocation in shards went unnoticed.** A member could be sent two signed proposals for one slot, and have neither proof nor a complaint. | A leader's shard counts as its proposal for that purpose. | EquivocationInShardsIsCaught |
| A batch that had come whole meanwhile was rebuilt and decoded all the same. | It is not, though the member still shows its shard. | ABatchThatCameWholeIsNotRebuilt |
| The real liar's `equivocate` and `forge` looked for a batch, found a shard, and told their committee the truth. | Lies see the whole batch, and what they make of it is cut again. | LiesReachBatchesThatAreCut |

Tested, with nothing found: the honest alone rebuild the largest batch while f members show false shards, before or after the hashes are known,
in committees of 4, 5, 6, 7, 30 and 64. Shards that are no codeword, uneven, or of another batch get no vote, and only the leader is shunned. Under
failing committees and changing epochs, fillers sign no number twice, log no key twice, and keep within the window and the pool's share. Changes of view
and epoch and restarts in the middle of an assembly are left to [the simulator](simulator.md#shards). By reading: an assembly holds about two batches'
bytes at most, there is one for each slot of the window, and each member's shard is hashed once.

### Its verdict on the drain test

**As strict as the one that failed, and it passes.** 71a92a3 changed only the headroom, from 3 back to 2, and a comment. Load, uplink, limits, seeds and
disturbances are those that the third review saw fail. The uplink is still sized for a leader that sends nine whole copies. The cut-off committee
loses shards as it lost batches, and each run still fails unless a backlog has formed. Runs at headroom 2, of both disturbances:

| Code | Seeds | Passed |
|---|---|---|
| 8cbc699, before shards | 0 to 3 | 0 of 8; four fail before the disturbance |
| 71a92a3 | 7000 to 7074, never used before | 150 of 150; median 2.75 s, longest 6.55 s |
| The same without `holdBack` | the same | 150 of 150; median 2.75 s, longest 7.2 s |
| After this review, and with no charge of censorship excused by a fence | 9000 to 9074 | 150 of 150; longest 5.5 s |
| With batches never cut | 8000 to 8005 | 0 of 12 |
| With batches not sized after a fence | the same | 0 of 12 |
| With members that expect whole batches | the same | 1 of 12; the others for charges of censorship |

So the test still needs both shards and sizing, its check for censorship still bites, and that check's one excuse hid nothing. `holdBack`, which made a
leader wait for its last large batch's certificate, gained nothing here or at any load below, and is deleted (6405bf2).

**Shards send fewer bytes; they do not let a link run fuller.** With the uplink changed in a copy of the test, and the load given as a share of it:

| If batches went whole | 50% | 57% | 67% | 80% | 100% |
|---|---|---|---|---|---|
| As a leader now sends them (4.5 copies, not 9) | 25% | 29% | 33% | 40% | 50% |
| Runs that drained | 150 of 150 | 16 of 16 | 15 of 16 | 5 of 16 | 0 of 16 |
| Without `holdBack` | 150 of 150 | | 15 of 16 | 5 of 16 | 0 of 16 |

The limit is still about a third of the uplink, in bytes that are really sent. Committees of 30 gain more, 5 copies for 32: at 4 × 30, 4 runs of 4 drained
at 50% and 2 of 2 at 100%, while at 200% (31% really sent) 4 of 4 failed before any disturbance. The model has no downlink, and a member now receives
its committee's batch twice over.

    go test ./internal/sim -run ABacklogDrains -seeds 22500     seeds 0 to 74; the runs above added an offset

## A fifth review

Another reader went over all changes from 8cbc699 to 730b933: the writer that leaves a jammed window for a new generation, the fourth review's own
fixes to shards, and the doubled share of the pool. **Nothing was found that logs a key twice, loses or falsifies an answer, or panics.** Both tests
failed before their fix. The renewal of a generation was [later taken out](busy-writer.md), and with it those tests and the longer bound. The scenario stays; its planted bug is now
`queue-not-sifted-after-a-swap`.

| What was wrong | Now | Test |
|---|---|---|
| The committee that caused a jam counted as late for the rest of the epoch, however soon it was back. It got only fillers while the others had room, and could be blamed for another jam with nothing overdue. | It is used again once it logs a bundle in time. | ACommitteeThatCausedAJamIsUsedAgainOnceItIsBack |
| A rotation that landed between the resignation and the swap made the writer forget which entries it had moved, so they could be moved again. | It remembers. | NoEntryIsMovedTwiceAcrossARotation |
| A comment said that a censor's delay could at most double. But the swap is a bundle too, and anyone can tell which committee will own it. | Three times. | None: by reading |

In the new scenario `jam`, a writer cuts a bundle about every millisecond while committees lose their votes, up to 3% of all messages are lost, and some runs
have liars. At a jam, a rival may be handed all the unanswered keys, or the writer be restarted. All of 600 seeds were clean: 391 had a jam, 219 a rival at
one, and 130 a restart. If the queue is not sifted after a renewal, the scenario fails within seconds (planted bug `jammed-bundles-taken-for-void`). The
simulator has no rotations, and holds only the sender's bundles to the censorship bound, not a writer's transfers.

    go run ./cmd/tidewater-sim --scenario jam --seeds 600

Read, with nothing found: the fixes to shards, and hostile shards of any length, view or sender. The gateway refuses work only while it is *learning*, so
a renewal just shows as `standby` in its status and metrics for a few rounds; the console and the bench do not act on that. A processor can now make a
validator pool two batches' bytes, 8 MiB at most, where members could already make it pool a window's, which is at least four. The most that a writer
has in flight to one committee, 7 MiB, fits the 16 MiB that its connection queues. Batches and the inbox still serve senders in turn.

### A second reading of the last changes to tests

At d634520, another reader went over the tests that changed after this review. None of them had failed first.

| Change | As strict? |
|---|---|
| The renewal's tests went with it, and `jam` has another trigger and planted bug (451f2f5) | Yes, for all that still exists. Of 200 seeds, 191 now jam, where 128 did. The new planted bug is a coarser one |
| `censorship_suspected` needs a voting member, and the drain test asserts on it (2622ec0) | Yes. No member there sees censorship before it votes, and a mutant that suspects too soon still fails the test |
| Three sweeps share their code (2cb89cd) | Yes: the same seeds, counts and assertions |

It found two older gaps. Nothing tested that a writer signs its swap again after a rotation; `TestASwapThatARotationVoidsIsSignedAgain` now does. And the drain test
passes without the rule that a fence excuses a suspicion, so it does not guard that rule. `TestOnlyAFenceJustBeforeExcusesASuspicion` now does.

## Staggering and whole batches

Two more readers took the [changes for bursts](bursts.md), and the first also read 451f2f5 and 2622ec0. Neither found a wrong answer.

| Finding | Test | Fix |
|---|---|---|
| A liar shows its batch to one leader alone. Only that one staggers, and so loses half its grace and is fenced | `TestALiarCannotMakeOneLeaderStaggerIntoAFence` | Nobody waits once a third of the committees have sent the round (b44001c) |
| Correcting the clock renewed the wait: 221 ms against a bound of 125 | `TestTheWaitIsNotRenewedWhenTheClockIsCorrected` | The same |
| A start touched more memory than `memory_mib` allows | `TestAStartTouchesNoMoreMemoryThanIsConfigured` | It touches half of the room at most (b44001c) |
| A leader that had earned large whole batches learnt only at the seal that its link had slowed, and was replaced | `TestALeaderWhoseLinkSlowsKeepsItsPlace` | The rule was taken out (7557c3a) |
| It kept that right while its small batches grew slow, and lost a slot to the next backlog | `TestALeaderDoesNotTrustALinkThatItHasSeenSlow` | The same |
| When all links slowed, at 4 × 30, three backlogs of six outlasted 20 s; without the rule, none did | `TestALoadFlowsAgainAfterEveryLinkSlows` (tag `huge`, not in CI) | The same |

The reader tried two repairs of that rule, and neither passed all three of its tests.

A third reader found that 7557c3a had deleted the last of those tests for its cost, although it guards shards too, and judged that **not as strict**. It is back unchanged, but for its tag.
That reader also saw that 5b80667 took shards away from the independent check's committees of 30, which now sets `whole_kib` back to 256.
A fourth read both repairs, and found every fault test **as strict as before** in limits, timing, workload and seeds. The restored test passes, its slowest seed in 19.75 s of 20, but only a run by hand would catch a regression.

## Still open

No review has found a small and sure cure for these. Only the first three have been seen in a run.

- A backlog drains only while what a leader really sends takes up to about a third of its uplink. Columns still get batches whole.
- An epoch ends early after two windows of fences. While most committees are stuck, a round takes 2.7 s whatever its usual length, so
  with a window of 16 that is about 85 s, twice as long as with 8 (`--scenario quick --seed 2401`).
- The bound on censorship in rounds holds against committees' leaders. Against the seal's it is the rest of the epoch and one more,
  for each liar that leads in a row. Liars that get slots fenced can now also make an honest leader go at an epoch's end.
- f+1 complaints depose a leader, so 288 liars need only 32 honest ones. Lying aggregators that serve just twenty of their rows can
  make that many late. The log goes on, but liars can come to lead the seal, and honest operators get the blame.
- Liars can take all of a member's places for subscribers. That triples what it sends, and those whose source lies must fetch.
- A peer may ask for 32 batches in each round, however short, and a lying source may push three false batches for each slot.
- A header's time has no lower bound but the last header's. A lying leader can hold it still, and so shift a cut-off. To blame it for that,
  voters would have to trust their clocks.
- The forty witnesses of a validator that resumes may all be liars. That matters only if its disk is old and it hears nobody else.
- After a fence, a batch of 160 KiB counts as full. A censor with two processors of its own can fill that without a second turn, and
  so make bundles age 16 times more slowly, whatever the largest batch is. It needs another fence every 24 rounds or so.
- A flood that makes validators late also makes them patient, to at most eight times their timeouts. A lying leader then lasts that much longer.
- Liars' hails can add 1 KiB to every header, and so to every receipt.
- f+1 liars can now seal a false certificate, where it took a quorum of them. That many could already fork the log.
- With two rounds in flight, a round lasts at least half the time from due to sealed. Distance, or a leader of the seal that is just
  fast enough to stay, thus lengthens rounds, and with them epochs and every bound that is counted in rounds.
- Forged certificates that come in time hold up a fence until the leader has checked them: at most a window's worth for each committee, and
  each liar is then shunned for 30 s.
- A validator that has not met its next committee when an epoch ends early, or by the clock, must connect to it at the start of the next.
- A leader that gets no quorum in time repeats its proposal whole, to each member that has not voted. In a committee of 30 that is up to 15 times what the
  shards took, just when its link is likely to be full.
- A lying leader can deal well-formed shards whose hashes let nobody rebuild, and send the batch whole besides. Each member then sends two full batches'
  bytes a slot in vain, and nobody is blamed. A batch stuffed with junk costs them as much.
- A certificate no longer comes behind its batch on one connection, so a member that is slow to get its shards may fetch the batch as well.
- A writer whose window is jammed waits for the late committee.
