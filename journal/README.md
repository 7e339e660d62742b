# Journal

One file for each key decision: the problem, the options and their numbers, the choice, and what went wrong. Under its title, each has
a date, a commit of that time, and a status.

| Status | Meaning |
|---|---|
| current | The code works this way. A note in italics says if a part has gone since |
| superseded by | Another entry's decision took its place. Names and commands are those of its commit |
| history | A measurement or a trial that no code rests on. Likewise |

Notes on single bugs have [an index of their own](bugs/README.md).
Figures are as they were measured at the time; the latest are in [results/](../results/README.md).
The readers, reviewers and testers in these entries were language models that had not written the code. No outside person has reviewed it.

## Ten to read first

1. [Waves on a timetable, and a commit that overlaps the seal](waves.md)
2. [Rows and columns](the-grid.md)
3. [Fences, or waiting as ISS does](fences.md)
4. [Seals open the rounds](closing-the-loop.md)
5. [Rejoining by a sealed nonce](rejoining.md)
6. [Nothing that one participant says moves another's clock, room or turn](bounding-liars.md)
7. [Checkpoints that are not still pictures](fuzzy-checkpoints.md)
8. [Reads that cannot be forged](verified-reads.md)
9. [Measuring the wait without flattering it](measuring.md)
10. [The simulator](simulator.md)

## Agreement

- [Waves on a timetable, and a commit that overlaps the seal](waves.md): committees take turns in rounds of 50 ms, and a vote on the seal is also a committee's commit vote.
- [Seals open the rounds](closing-the-loop.md): the timetable slips and the flight shrinks when the fleet does not keep up, so the backlog waits at the writers.
- [Nothing that one participant says moves another's clock, room or turn](bounding-liars.md): no doubling, no ranking, and a leader of the seal that stays.
- [Rows and columns](the-grid.md): a batch goes along its committee's row and down every column, so each validator gets the log once.
- [Fences, or waiting as ISS does](fences.md): the seal closes a late slot, so that one stalled committee cannot hold up the log.
- [Who leads the seal](seal-succession.md): a fixed order from the roster, since liars can steer any ranking.
- [Rejoining by a sealed nonce](rejoining.md): every start is amnesia, and ends when a fresh nonce is sealed.
- [After a gap, silence is not consent](silence-is-not-consent.md): a fleet that has restarted asks half of the processors what they last saw, and what time it is.
- [Who may vouch for a restored fleet](who-may-vouch-for-a-restored-fleet.md): every processor of the roster counts, and only by a client that saw the log stop.
- [A restart order retires every earlier signature](restart-orders.md): after lost blocks, operators name the last header, and votes are signed under their order.
- [Seeds that passed by luck](seeds-that-passed-by-luck.md): alarms go round a lane, a full budget shuns nobody, and testimonies get a model and a liar.
- [A tight quorum waits for its slowest](a-tight-quorum.md): execute ahead, put the leader first, and make a replay cheap.
- [Credit, and fences only where they help](pressure.md): a window of unlogged bytes for each writer, and what a trace of 960 validators showed of dead committees.
- [Nine down on hosts that stand still](nine-down-on-slow-hosts.md): patience before a second try, a longer pipeline, a budget that follows the delay, and why a committee's own commit was not built.
- [A slow seal does not slow the next](a-slow-seal-slows-no-other.md): bounds follow slow seals, and headers go round what would hold them up.
- [The 40 GB case and a blackout, on a cluster](the-limits-on-a-cluster.md): where the seconds go in each.
- [Where the time goes, on 960 validators](where-the-time-goes.md): each stage, the tail and the limit; replays stay on their machine, and deaths after a draw bring another.
- [Nine faults in every committee, at the full rate](faults-at-peak.md): ask one; if it is late, ask more; keep whoever answers first. The seal's views outlast heights.
- [What a failure costs](faults.md): short timeouts made single faults cheap and mass faults worse; what mended that, and what is still bad.
- [A roster is trusted for a period](trust-period.md): one light client, anchors, and the liars of a grown fleet.
- [The later roster wins, and resuming takes a quorum](retired-keys-and-witnesses.md): retired keys replace no state, and liars alone cannot make an old disk vote.
- [Large batches travel as shards](shards.md): erasure fragments spare a leader's uplink, at the price of a hop.
- [The draw and dead validators](spreading-the-dead.md): the draw spreads missing validators evenly over the committees.
- [Which heuristics earn their place](heuristics.md): each needs a simulated trial that gets worse without it.
- [What a writer waits for](what-a-writer-waits-for.md): leaders report certificates, so a resend needs no seal; fewer copies in an overload; 122 with the real writer.

## The ledger

- [Deadlines, holds and chains in the ledger](payments.md): terms are optional fields, and a lapse is an entry that the log makes.
- [What one processor can cost the others](quotas.md): whatever an entry leaves behind has a quota, and so has its work in a batch.
- [A hold for the price of two transfers](cheap-holds.md): find holds in constant time, and sum an account's only when someone asks.
- [The scheme is in charge](governing.md): suspensions and new keys act at once, a payee may have as many holds as remain free, and totals are in the tips.
- [Checkpoints that are not still pictures](fuzzy-checkpoints.md): copy a few chunks after each block, and let whoever restores add the later changes.
- [Founding and amending without a trusted party](founding-and-amending.md): genesis is a function of the members' descriptors, and an amendment is signed offline.
- [Upgrading a ledger that exists](switching-protocols.md): tagged fields, an entry that old logs cannot hold, and old programs that stop on the word of f+1.
- [A token's revocation has a position in the log](revocations-in-the-log.md): an entry names the token, and the next generation puts it in force.
- [Bug 114: a gateway that skipped a revocation's block](revocations-in-the-tip.md): the tip sums up the list, and a client is learning until it has that.
- [The log limits a theft, lets the authority clean up, and closes accounts](limits-permits-and-closures.md): daily limits, permits, a closed account as a balance of −1, and a bound on all holds.
- [A preset for a peak of instant payments](a-preset-for-instant-payments.md): the room for holds follows from genesis; validators' memory, measured with every quota full.
- [A closed account can be reopened](undoing-a-theft.md): what a stolen key does to accounts can be undone; what the controls cost; a stale roster, and two gaps in audits.

## The validator

- [Splitting the validator](splitting-the-validator.md): parts that own their state, written anew, under a thin coordinator.
- [Connections](connections.md): one connection for a pair, with two lanes, and eviction in place of waiting.
- [The loop, floods and memory](the-loop.md): one goroutine behind an inbox that is fair by time.
- [One log on disk, and telling a torn tail from rot](disk.md): votes, batches and blocks share one log, whose frames say how much had been synced.
- [Fetching 40 GB from peers that may lie or crawl](catching-up.md): ask whoever should answer soonest, yield to ordering, and prune only what archives show.
- [One pace for catching up, set by what the machine can spare](catching-up-under-load.md): an allowance by the log's rate, more while processors are idle, and requests evenly spaced.
- [History is coded across the fleet](coded-history.md): 81 of 240 shards with four twins each; signed claims spread between neighbours, and 880 of them let a whole block go.
- [A quarter of the fleet catches up on 40 GB](forty-gigabytes.md): coded profiles on 120 validators, among sources that lie and crawl.
- [One budget for all that is not live work](one-budget.md): half of the idle cores, shared among coding, serving, backfill and the scrub; a replay gives way by its priority, and not by a pace.
- [A returning region, and why it did not vote](returning-regions.md): its validators took one another's word for having caught up; a replay now keeps a proved height ahead, and reads ahead.
- [What a return cost payers](what-returns-cost-payers.md): replayers never gave way, and a leader counted its whole backlog for every booking.
- [One fetcher, whose callers only ask and judge](one-fetcher.md): it ranks sources by verified bytes, and bounds the bytes under way.
- [What a returning validator costs the voters](returning.md): it skips what it missed, asks for less at a time, and halves its pace on a crowded machine.
- [Starting again in seconds, and within the same memory](quick-starts.md): a bookmark and the log's recorded changes replace executing it again.
- [A start gives way to the voters on its machine](yielding-starts.md): the idle class alone makes their tail worse.
- [Reading less at a start](smaller-starts.md): packed chunks are free, and sorted changes cost every transfer too much.
- [The limit of a start](the-limit-of-a-start.md): the first touch and the additions use up the target, and prefetching hides little.
- [What one key can cost a validator](request-quotas.md): each key has a ration of work, which it earns back by being logged.
- [Old blocks are proved by a tree of hashes, whoever has them](old-blocks-by-hashes.md): 102, 105, 107 and part of 108; `node import`; why protocol 3 is left out.
- [An import goes on above the head, by a peer's rules](importing-above-the-head.md): one export brings back a fleet; retired keys, forgotten votes, and the rosters of a hole.
- [107: manifests lead past a lost block again](manifests-lead-past-a-lost-block.md): what 537f0ad could fetch in a stall; why one case cannot be mended.
- [A panel codes each volume, and the rest work out only their own shard](coding-once.md): 320 vouchers of 960, which is certain; a panel of 80 was cheaper, and is kept as a patch.
- [Old shares are bound into tomes](tomes.md): a thousand in a file, and a start that reads only each one's ends.
- [A few shards that a lot draws let a fleet drop blocks while a third is silent](extra-shards.md): five more for each of 960, and 622 claims in place of 880.
- [One mender decodes a volume for all who have lost a shard of it](menders.md): 9.5 shards for each lost one become 1.4; a lone repair costs the fleet more.
- [Clients that start together share their old blocks](clients-that-start-together.md): sixty connect in about 20 s, where they had taken minutes.

## Clients, gateways and tools

- [How a client follows the log and takes its turn](client-following.md): follow two validators, keep replacing the slower, and let the log settle conflicts.
- [Reads that cannot be forged](verified-reads.md): a client mirrors its own accounts from a sealed checkpoint and its verified updates.
- [Splitting the writer](splitting-the-writer.md): six packages, with traces that did not change.
- [A gateway's folder, proved against the log](proved-caches.md): files that never change and name their two headers, so that damage only shortens a chain.
- [A client whose stored log is contradicted](contradicted-logs.md): it stops and keeps its files, on the word of seals alone.
- [Stored files outlive the program that wrote them](unknown-formats.md): a sound checksum over unknown contents stops a start that has written nothing; fixtures of c7b185c.
- [Forgetting keys](forgetting-keys.md): a horizon needs keys that carry their date; deadlines are not enough.
- [An old gateway](an-old-gateway.md): one merged index of events, spans of keys, a deputy for dated keys, and a horizon that spares undated ones.
- [Settling a day](settling-a-day.md): running sums from an audit for the authority; statements and warnings that cost a payment nothing until they are read.
- [Gateways that know whether they are current](current-gateways.md): a nonce bounds the log's time, and readiness, streams and statements rest on that.
- [A light library](light-library.md): the index on disk is a package of its own, and a test weighs the client.
- [One gateway at 100,000 transfers a second](gateway.md): sorted segments for statements, a strict reader of JSON, and a warm standby.
- [Several gateways at once](several-gateways.md): the others forward their entries to the writer, through a validator.
- [Who may see and do what at a gateway](least-privilege.md): a file of hashed tokens with scopes, and no view of another processor's business.
- [Payments at the gateway: chains, returns, dates and ISO 20022](payments-api.md): a chain is submitted whole or not at all, and a UETR is a key.
- [The whole instant payment, and money that goes where the message says](instant-payments.md): memos are encrypted to keys in the roster, and claims give a payment a second key and its returns their turns.
- [The gateway's packages](gateway-packages.md): one job each, and one table of limits for a token.
- [Webhooks](webhooks.md): a cursor in the history, saved before each message.
- [What a gateway's core carries](a-gateways-core.md): single transfers are bound by net/http.
- [The access log and mutual TLS](access-log-and-mutual-tls.md): keys are written before they are submitted, and certificates are judged for each request.
- [An unusable token file](unusable-token-file.md): it admits nobody, and the file is changed in place.
- [Checking the returns that arrive](checked-returns.md): one rule in the client, judged when an event is shown.
- [Memos are encrypted by default](encrypted-memos.md): in the client, with the same bytes for a retry.
- [Taggers are deposited in the log, and the authority releases them](taggers-in-escrow.md): a used `TxId` outlasts a key and every folder, with no rule of the log.
- [A copy of what an older release paid with padding is found by its memo](old-padding.md): an index of the payments before protocol 5, and no guess from a date.
- [A rotation replaces the memo key](memo-keys.md): every tip commits to the list of changes.
- [A processor gets only its own part of a checkpoint](own-part.md): a Merkle root over books, with a blank last leaf.
- [Every element of a message is obeyed, carried or refused](every-element.md): one table says what is taken, and a memo grows without a new version.
- [A payee declares its settlement accounts](settlement-accounts.md): its gateway refuses a customer's payment through any other.
- [Paying a file](paying-a-file.md): the keys are the only state, and rows go side by side.
- [Recalls, inquiries and routing by BIC](recalls-and-routing.md): a recall is a transfer of nothing, and the payee's directory decides.
- [One identifier gets one verdict](one-verdict.md): a rejection is logged under the transaction's own keys, so no delayed copy is paid.
- [What a single pacs.008 costs its payee](cost-of-a-message.md): half the allocations gave a third more, and five times is out of reach with two requests for each payment.
- [The TypeScript package](typescript.md): generated types, retries of the same bytes, and a verifier that shares no code.
- [Receipts only for their parties](receipts-for-parties.md): a validator proves a refusal with the asker's own update.
- [A receipt shows one entry](one-entry-receipts.md): salted leaves, from which payers and payees cut their own receipts.
- [A header states its pace](pace-in-the-header.md): pacing and the speed of checkpoints are no longer formats.
- [A portable receipt for every transfer](portable-receipts.md): clients cut them from the updates that they keep, and share their common evidence.
- [A header commits to its history](history-in-the-header.md): old blocks prove their own votes, and old receipts are issued again.
- [An idle log is packed](idle-log.md): finished segments lose their votes and repetition.
- [Exports that outlast a kill](whole-exports.md): a pipe gets only whole records, and balances are renamed into place.
- [Users' text stays text](text-stays-text.md): outputs escape it, only NUL is refused, and a trace drops no row.
- [The audit: speed, repeated keys, and where a log ends](audit.md): signatures are checked ahead, and keys are kept on disk.
- [An audit keeps its keys in sorted runs](audit-keys-in-sorted-runs.md): a check no longer reads every earlier key.
- [An audit in stretches](audit-in-stretches.md): machines start from sealed checkpoints, and their signed results are joined block by block.
- [An audit on all cores](audit-on-all-cores.md): recorded results are hashed ahead, and execution confirms them.
- [The console](console.md): follow summaries from one status port, and blame only who was seen to be out of step.
- [Releases](releases.md): one static, portable and reproducible binary, packaged with Debian's own tools.
- [What surrounds a process](ordinary-deployments.md): logs that never block, rival DNS look-ups, mounted secrets, renewed certificates and proxies.
- [Backups and manifests](backups-and-manifests.md): copy a running folder, and mark it when it is restored; one StatefulSet for each key.
- [Keys in an HSM](hsm.md): a key file may hold a PKCS#11 URI in place of its seed, and the client knows only an interface.
- [Protocols 3 and 4 only replay and switch](old-protocols-only-replay.md): clients log only amendments there, and a first start turns older programs away.
- [A replaced key gets room to revoke](room-to-revoke.md): the operators' amendment adds room to a full list, and drops nothing.
- [An unchecked return can be checked by whoever asks](asking-for-a-verdict.md): why a stream cannot wait for every verdict, and the call that can.
- [`pay` judges a comma by the amount's neighbour alone](one-rule-for-commas.md): one rule with a proof replaces the lists of what looks like money.
- [A webhook's cursor is its receiver's](a-cursor-is-its-receivers.md): the URL and a secret decide whether it holds, and the machine does not.
- [A caller could take the key of a gateway's own entry](keys-that-callers-cannot-take.md): revocations and deposits now have keys that nobody can foresee.
- [A request that was cut off could leave its connection for reuse](a-cut-request-ended-in-good-order.md): a reset that CI saw once.
- [A token can be limited to accounts and an amount](limited-tokens.md): one check where entries leave, and a line that an older gateway cannot take for unlimited.
- [Bounds that follow the seal, in the client](bounds-that-follow-the-seal-in-the-client.md): the wait and the room grow with the time that bundles take, and not with a backlog.
- [A gateway in 400 MB](a-gateway-in-400-mb.md): one room in bytes for all unanswered work, and half as much kept for each entry.
- [Filters of keys take memory by the rate](filters-by-demand.md): the rest are read from the system's cache, so no index grows in memory.
- [Retries after a stall no longer choke a gateway](retries-after-a-stall.md): a pause before parsing, spread retries, and callers that make no progress.
- [A gateway says within 2 s what it cannot do](saying-what-it-cannot-do.md): telling a cut or a stalled disk from a slow fleet; frozen writers; what is left of 115, 290, 291 and 297.
- [Seeing that payments fail, and who is suspended](seeing-that-payments-fail.md): outcomes from the feed, a margin from sealed blocks, suspensions in the tip, and totals for the authority.
- [A client rests only while updates keep coming](a-queue-shows-by-its-flow.md): no timers; a lying or frozen sole source costs 0.1 s where it cost 4, and a narrow link keeps up.
- [Slow work is charged to the processor that causes it](charging-the-sender.md): turns bounded in time, and an allowance of false returns; what is left of 115, 290, 291 and 297.
- [What a flood of each kind of entry costs a bystander](bystanders.md): statements and memory against the quota, and the waits of a payer, a cursor and a stream.
- [A rush of callers pays for its own patience](a-rush-of-callers.md): a standby refuses none of its callers, and strangers cannot keep it waiting.
- [The client is split by job, and is called as before](the-parts-of-a-client.md): six embedded parts.

## Speed

- [What an instant payment must cost, and why it keeps four entries](instant-floors.md): every answer is audited; a parser of our own would save an eighth, and two entries 4%.
- [Payments that shut out their answers](payments-that-shut-out-their-answers.md): waiting payments get only half of a token's connections.
- [Instant payments at the largest processor's rate](instant-rate.md): pages and shares, a cheaper check of messages, and waiting without searching.
- [Measuring the wait without flattering it](measuring.md): the clock starts when a transfer is due, and a missing answer is an infinite wait.
- [The cost model](cost-model.md): charge for work at the core's edges, to try ideas for the fleet on one machine.
- [What a transfer and a certificate cost](unit-costs.md): bundles of hundreds, and BLS for its size.
- [Cheaper transfers](cheaper-transfers.md): load balances in a loop of their own; prefetching lost.
- [Cheaper signature checks](cheaper-signatures.md): one Miller loop, and the total of keys minus the missing.
- [Tables for frequent keys](tables-for-frequent-keys.md): Ed25519 in half the time, with the same verdicts; BLS had little left.
- [Hashing side by side](hashing-side-by-side.md): two small kernels for SHA-256 win back most of what salted leaves cost.
- [Executing from rows](executing-from-rows.md): a benchmark of what one more payment costs, an eighth off the ledger, two targets missed, and why the next step is a new format.
- [What a validator spends besides execution](a-validators-fixed-cost.md): tables that come sooner, huge pages and fewer wake-ups gain 7%; the rest of the profile is flat.
- [One leaf for the signature, the payer and the payee was not built](one-leaf-for-all.md): a tenth off a transfer is not worth a third format of receipts.
- [Less between a draft and its vote, and after a seal](handing-over.md): credits are hashed as they come, and the prover takes over execution's work.
- [Three million a second on four validators](millions.md): what capped the rate, and why four million is missed.
- [Votes first, and what the runtime can still save](votes-first.md): votes overtake batches; the runtime had only 2% more to give.
- [The runtime's wake-ups](wake-ups.md): half a millisecond of timer slack, and one thread on a crowded machine.
- [What the gateway adds to the wait](gateway-wait.md): about 10 ms at the median, and a target for the p99 that is not shown to be met.
- [Why the busiest processor heard nothing](the-busiest-processor.md): receipts were copied one by one; a client that is behind checks one seal; late sources are judged by a block's age.
- [A client that starts hears from all, and dials few](polling-the-fleet.md): one member of each committee collects signed pledges.
- [The table of faults on one machine](faults-on-one-machine.md): a namespace for each machine, rests, and what an overload turns away.
- [Against CometBFT at four validators](cometbft-at-four.md): it wins with sixty clients on the same cores, which is our pairings; with one client they are level.
- [Against CometBFT](against-cometbft.md): the same machine and load for both, with every tuning that favours the other.
- [What the fixes since e0575b3 cost a healthy fleet](what-the-fixes-cost-a-healthy-fleet.md)

## How it is tested

- [The simulator](simulator.md): production's code under one seed, with liars, and a referee that checks every vote.
- [A liar that searches](searching-liar.md): plots of lies are drawn by reflection, climbed by the wait that they cause, and shrunk.
- [Expected failures, fresh seeds, and plots for rare rules](expected-failures.md): a missed limit is listed and not loosened, and each change to the protocol meets new seeds.
- [Models of the rules of agreement](models.md): five small models, checked exhaustively, in which liars sign everything.
- [Checking real processes from outside](independent-check.md): written from the documents alone, it judges what clients saw against the audited log.
- [Drawing every option](drawing-every-option.md): the simulator and the independent check draw what operators may set, and a test lists the rest.
- [The checks in twenty minutes](ci-in-twenty-minutes.md): stages run side by side, each on cores of its own.
- [Tests that fail now and then](tests-that-fail-now-and-then.md): what was repeated after bug 1500, how often, and how little that proves of the slow ones.
- [Tests run the protocol that ships](tests-of-the-latest-protocol.md): a shape that names no protocol has the latest, and what failed when it first did.
- [Whole programs in simulated time](whole-programs-in-simulated-time.md): a dialer and a listener in memory, so that no limit on a wait depends on the machine.
- [Testing an upgrade from the real previous release](testing-a-real-upgrade.md): built from the repository's history.
- [The table of faults, simulated](fault-table.md): each kind of failure has a target, and a trial under the cost model.
- [Liars on real processes](liars-on-real-processes.md): a program of its own wraps an honest core, and is never part of `tidewater`.
- [An hour's load](an-hour.md): some processes are never restarted, so that a leak can show; two heaps did grow, by a few MiB.
- [Running 4 to 960 validators as processes](test-networks.md): ports are claimed for a folder's life, and processes are found by their arguments.

## Reviews and trials by models that had not written the code

- [Restart orders on real processes](testing-restart-orders.md): a tester found an audit that panicked, a kept receipt that was called lost, and an order that was begun twice.
- [The positions that an order leaves out](testing-left-out-positions.md): a tester found an audit that skipped a block, and ISO 20022 payments that failed for good.
- [Trying it as a user](trying-it-as-a-user.md): what held and what failed with other inputs than the tests use.
- [A hostile review of the entrances](entrance-review.md): what strangers, liars and corrupt processors could exhaust, and the bound on each.
- [A hostile review of the consensus core](review-of-the-core.md): one lying leader could halt the present core for ever, and no longer can.
- [Can tolerated liars stop the log?](review-of-progress.md): nine ways to cost time, and why a leader needs one budget for all its heights.
- [A hostile review of the gateway, the ledger and the client](review-of-the-edge.md): a return of an open hold lost money, and a stream could skip events.
- [The black-box check under protocol 4](black-box-under-protocol-4.md): 56 of 60 scenarios break no promise.
- [A test of ambiguous rows, webhooks' cursors and revocation](testing-files-webhooks-and-revocation.md): a token could block its own revocation, and a repeat could revoke another.
- [Five bugs that have no fix, read a second time](five-bugs-without-a-fix.md): 132, 136, 106, 227 and 133, with the designs that lost.
- [A test of ISO 20022's identifiers](a-test-of-iso-identifiers.md): five faults mended, and four limits left.
- [A test of upgrades from real builds](a-test-of-upgrades-from-real-builds.md): nothing lost or paid twice, and five limits.
- [Testing old blocks that are proved by hashes](testing-old-blocks-by-hashes.md): a false `Order`, a gateway that waited for a pruned block, and blocks below lost ones of protocol 3.
- [A test of the wait after a gap](a-test-of-the-wait-after-a-gap.md): no halt in about 100 restarts; a client now speaks while it reads old blocks.
- [Testing imports above the head](testing-imports-above-the-head.md): a pruned second log that was passed over, and sightings of blocks that were given up.
- [A withdrawn payment could leave a deposit without its sign](testing-revocations-and-signs.md): a test of revocations and deposits, with one fault mended and two limits left.
- [An adopter's four bugs](an-adopters-four-bugs.md): a package that did not start, an export without amendments, a false alarm, and help.
- [A revoked token could still revoke others](revocations-under-faults.md): a test of revocations, limited tokens and suspensions' events, with five faults mended.
- [Limits, permits and closures under faults](controls-under-faults.md): no wrong answer in 1,800 seeds or on real processes; a thief can still close accounts for good.
- [Pages, shares and old payments under faults](instant-under-faults.md): one verdict each for 134,039 payments; gaps in `bench`, in gathered `pay` calls and in the index of old payments.
- [Credit and excused fences under faults](pressure-under-faults.md): a burst that credit slowed, and two ways in which a distant member and liars broke the bound.
- [A client's sources under faults](following-under-faults.md): liars could earn rests of 32 s, and polls could pause honest validators; receipts held.
- [Catching up under faults](catching-up-under-faults.md): no wrong answer; waiters for the budget take turns and hold up nothing live; liars cannot repeat restorations.
- [A gateway's bad day under faults](a-gateways-bad-day-under-faults.md): no wrong answer across failovers; four ways in which a caller gave up too early.
- [Tomes and menders under faults](coded-history-under-faults.md): four ways to claim a share that was gone, a binding that could fill the disk, and slow repairs on a full machine.
- [A test of reopening and of commas](testing-reopening-and-commas.md): two holes in the rule for commas, and a stolen token can no longer fill the list of revocations.
- [Unchecked returns, as a tester met them](testing-unchecked-returns.md): one false return was charged for each reader, and the commands dropped the mark; keys and memos are as before.
- [Returning validators and resting writers, as a tester met them](testing-returns.md): a mixed fleet and its switch held; a short replay never gives way, and a cure that was not taken.
- [Slow seals, as a tester met them](testing-slow-seals.md): a needed validator voted late, and a quiet processor waits over 1.5 s in some overloads.
- [The last fixes, as a tester met them](testing-the-last-fixes.md): a checkpoint that was cut within a chunk; shared old blocks held.
- [Commas, revocations, returns and limits, as a tester met them](testing-the-edge.md): a stray comma changed an account or a key, and a token could take a new key's room to revoke.
- [Five replaced checks, and the late fixes of revocations and commas](testing-the-late-fixes.md): requests that came together took a new key's room, and one check asks less of `/status`.
- [The promises of protocol 6, checked under faults](checking-protocol-6.md): no payment was lost, but repeats filled the list of revocations, and a gateway takes more memory than was promised.
- [Cut epochs, replays, the backlog and the floor, as a tester met them](testing-cuts-and-replays.md): no wrong answer, and four tests that were missing.
- [Nineteen contradictions in the manual](nineteen-contradictions.md): twelve were the documents' fault and seven the product's, of which one was a new bug.

## Superseded, and history

- [`pay` refuses a row that has a second reading](ambiguous-rows.md): lists of currencies and identifiers told money from references.
- [Past runs](past-runs.md): what each series on many machines showed, and which commit has its files.
- [Runs of the builds between 537f0ad and this release](runs-before-protocol-7s-release.md): the results that later runs replaced.
- [The last check of this release](the-last-check-of-protocol-7.md): every promise, the scripts of earlier bugs, and what was not judged.
- [Tests that were changed](changed-tests.md): each one since c7b185c, with its reason.
- [A second reading of the tests that have changed since 537f0ad](second-reading-of-changed-tests.md): what is less strict, and what was restored.
- [Restarts and freezes in a wide fleet, checked from outside](restarts-in-a-wide-fleet.md): no wrong answer among 56 and 84 validators, and all voted again.
- [Coded history, an upgrade and the seal, checked from outside](two-hours-and-a-check.md): no false receipt or lost block, and in two hours each disk grew only by its share.
- [Five levers on the wait](latency-levers.md): chained heights and the like lowered the real fleet's median and not its p99, so none was kept.
- [A prototype of pacing](pacing-prototype.md): one estimate for every timeout ended the collapse, but slowed a starved fleet.
- [The baseline](baseline.md): the first commit that passed the founding tests, and its figures.
- [Following the bottleneck to a second](the-wait.md): how the first core's p99 went from 23 s to one, a bottleneck at a time.
- [What more committees cost a validator](scaling.md): about twice the unavoidable work, up to eight committees.
- [Overload: three ways to make it worse, and what stops each](overload.md): smaller batches after a fence, patience by one's own lateness, and two rounds in flight.
- [The bursts on one machine](bursts.md): touch memory at the start, and stagger proposals behind a late seal.
- [A busy writer and a stuck committee](busy-writer.md): spend a late committee's numbers on fillers.
- [Who must check a certificate](checking-certificates.md): two thirds of the fleet checked each.
- [The index of keys](key-index.md): pages of records in memory, and Pebble on disk.
- [A hostile review of the protocol](protocol-review.md): five readings of the first core: many stalls, and no fork.
- [Switching the protocol's version](upgrades.md): an amendment switched it, and a program that was too old was shown the proof. It was taken out.
