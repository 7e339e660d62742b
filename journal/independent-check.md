# Checking real processes from outside

Date: 2027-01-04. Commit: b23bdb5. Status: current.

**Problem.** Tests by the code's authors share their blind spots. [`check/`](../test/check/README.md) was written from the
documents and `--help` alone.

**Choices.**
- Judge against the audited log, not by searching for a linearization: every answer names its position, so each is
  checked by one look-up. The price is trusting `audit` for the order and the signatures.
- Cut connections with nftables in one private namespace, knowing each by the dialler's group ID and the port. That needs
  no proxy and no change of addresses.
- A rule that had nothing to check fails the run.

**Runs**, on a machine that other work kept at a load average of 100 to 330, so no time here is a measurement.

| `go run ./test/check …` | Faults | Transfers | Result |
|---|---|---|---|
| `-seed 106175080` | 16, twice | 666,826 | Passed |
| `-seed 959136499 -committees 3 -committee-size 4 -rate 600 -epoch 3s -rounds 3` | 16, three times | 276,426 | Passed |
| `-seed 406630059 -committee-size 30 -rounds 1 -rate 1000` | 16 | 344,320 | **Failed** `progress` once |
| The same, with the fault below repaired and the bound in rounds added | 16 | 256,294 | Passed |

**What failed.** Two of 30 validators did not stop on a full disk. The fault shrank the file system once, and their disks
had room again: they logged no failed write, and wrote about 5 MB more. The likely cause is that the check's copy had
inflated a sparse checkpoint to 7.9 MB, which they then deleted. The fault now takes any room that appears, and expects the
same as before. The [review](protocol-review.md#tests-that-were-changed-after-they-had-failed) has a second opinion.

**Repeated on the finished code**, at 971ab1c. A second reader listed the promises again from the README and the guides. Most
that were missing are now under [not checked here](../test/check/PROMISES.md#not-checked-here). Two got checks: that a header's time
grows, and that a receipt with an added or repeated field is refused. Each run was made once, on 24 cores that other work shared.

| `go run ./test/check …` | Faults | Transfers | Result |
|---|---|---|---|
| `-seed 212106761` | 16, twice | 564,755 | All 19 rules held |
| `-seed 55649047 -committee-size 30 -rounds 1 -rate 1000` | 16 | 170,451 | All 19 rules held |

**On real machines**, at b8ec374: `check record -duration 230s` and `check judge`, with 4 × 30 validators on 30 two-core
machines in four regions 20 to 40 ms apart, and epochs of 10 s. The faults, beside the check's own on the gateways:

| At | Fault |
|---|---|
| 25 s | All 30 machines lose power, and with it every write that was not synced |
| 32 s | Again, three seconds after the validators were started |
| 65 to 90 s | One region is cut off |
| 100 to 125 s | Another's disks are held to 20 operations and 2 MiB a second |
| 130 to 155 s | A third's disks are full. All 32 of its validators stopped, and started again once there was room |
| 175 s | All lose power once more |

All 19 rules held, over 426,393 transfers and the logs of 12 validators. No
validator's log shows a panic or a distrusted journal, though a power loss also takes the last lines of those logs.

**Again on real machines**, at f1851bc, with the same faults at about the same times. All 20 rules that this mode can try held, over 435,411 transfers
(output in `c7b185c:results/checks/real-machines.txt`). All 32 validators with full disks stopped and later voted again, and no log shows a panic or a
distrusted journal. The network was founded with `--committees 4 --committee-size 30 --processors 30 --accounts 150000 --epoch 10s --checkpoint-epochs 2`.

**A third time on real machines**, at 5790538, by a reader of the documents alone. It was run once: `check record` for 282 s, and `check judge -audits 16`.
The network was founded as before, but on 16 two-core machines with `--per-host 8`, so it had 8 reserves. The validators' logs were kept on a disk that no fault
emptied or filled.

| At | Fault | Seen |
|---|---|---|
| 28 s | All 16 machines lose power | |
| 35 s | Again, four seconds after the start | 110 validators had resumed, and the log had not moved |
| 45 s | Again, six seconds after the next start | 118 voted, and the log had just moved. All voted 9 s after the third start |
| 79 to 104 s | One region is cut off | The log kept moving |
| 89 to 116 s | Meanwhile one machine elsewhere is held to 20 disk operations and 2 MiB a second | |
| 119 to 144 s | So is a whole second region | All kept voting |
| 150 to 175 s | A third's disks are full | All 32 stopped and said why. All voted 16 s after there was room |
| 194 s | 32 validators are wiped, two on each machine | All voted 6 s later |
| 229 s | 32 others are wiped | |
| 233 s | All lose power | Two of the wiped had not yet rejoined. They came back without a journal, and rejoined once the others had sealed. All voted 12 s after the start |

All 20 rules that this mode can try held, over 530,384 transfers (output in `c7b185c:results/checks/real-machines-5790538.txt`). No log shows a panic, and only wiped
validators distrusted their journals. The wipes came from outside, so `catch-up` did not judge them. Nobody lied, yet `censorship_suspected` was logged 50 times, 47 of
them by validators that had restarted and did not yet vote, and `fence_unfair` once. So that warning can name an honest leader after a restart.

## After headers of version 2

A third reader listed the promises again from the documents, and read the check's parser of headers against
[the formats](../docs/reference/formats.md#blocks). Its offsets were right, but it ignored the version and trusted the length of `hailed`.
Four rules and three faults were added. Each rule catches doctored records, and three have failed on real processes:

| Rule | Has failed |
|---|---|
| `format`: versions, heights, hailed nonces, and a time at most a minute ahead | On doctored records only |
| `catch-up`: where a validator stands when it first votes; nobody votes without a journal after a blackout (**stranded**) | With `--trust-journal` slipped into **stranded** |
| `old-folder` | With the program of efec8e8, which took the folder for damaged and changed it |
| `overload` | Below |

The older rules now also see every value of one proof changed, a wrong token, 16,385 transfers at once, and `Retry-After`.

A flood beyond a whole machine's capacity is too large to record, so **overload** lowers the capacity: 28 validators share a
core. So placed, 4 × 7 committed 45,000 a second for `bench --rate 100000 --burst 1 --duration 10s`, which reads no balances.

| At e56bb4b, `go run ./test/check …` (output in `c7b185c:results/checks/one-machine.txt`) | Rounds | Transfers | Result |
|---|---|---|---|
| `-seed 65404907 -rounds 1` | 100 ms | 1,006,143 | 22 of 23. **Failed** `overload`: 90 requests of up to 8,192 had no answer after 120 s |
| `-seed 693368660 -committee-size 30 -rounds 1 -rate 1000` | 200 ms | 980,300 | 22 of 23. **Failed** `overload`: 149 requests |
| `-short -seed 115313239`, 45 s (49 s before) | 100 ms | 21,905 | The 21 that it tries held |

**Balance reads starved the seal.** No answer was wrong, and the network recovered once it had its cores back. But in the first
run of this fault, at ae70e5d, one block of 3 MB took 109 s and five changes of view. The first guesses were a silent leader of the
seal, which had just been fixed, and other work on the same core. The failure outlived the fix, with the validators using all
of their core. Profiles of three at 4 × 7 then showed 94 to 96% of their CPU in balance reads, decoding whole blocks on the
loop that also votes (42 to 89% at 4 × 30). The check sends only about 80 such reads a second. With those taken out, as a diagnosis,
374,176 transfers were logged during the flood, against 336 and 14,605, and all had their answers 68 s after it.

**Repeated after reads were rationed**, at f1851bc, by a fourth reader. The check was unchanged, and each run was made once.
The first two are the commands that had failed, on the same cores.

| `go run ./test/check …` (output in `c7b185c:results/checks/one-machine.txt`) | Transfers | Logged during the flood | All answered after it | Result |
|---|---|---|---|---|
| `-seed 65404907 -rounds 1` | 1,856,261 | 139,478 (336 before) | 96 s | All 23 rules held |
| `-seed 693368660 -committee-size 30 -rounds 1 -rate 1000` | 1,600,745 | 134,985 (14,665 before) | 75 s | All 23 rules held |
| `-rounds 1`, which drew the seed 273083774 | 1,847,317 | 213,439 | 94 s | All 23 rules held |

The limit is 120 s, so the margin is modest, and a slower core could miss it. With no reads at all, 4 × 7 had taken 68 s, with another seed.
No rule requires that a read is answered, so a fix that dropped reads would have passed too. The records show that this one does not: from the
start of the flood until it had drained, 87% and 92% of the balance reads in the first two runs got a balance, while gateways were being killed as usual.
That gap and a few others are now under [not checked here](../test/check/PROMISES.md#not-checked-here).

**A fourth run failed `overload`.** Catching up had changed, so `go run ./test/check -rounds 1` was run once more, at 517b857, and drew the seed
930110056. 22 of 23 rules held, over 1,687,762 transfers, and no answer was wrong. But 7 requests had no answer 120 s after the flood. The seal did not stall this time: the log grew in every ten seconds, and a probe committed within 4 s of the limit. It slowed, though, from
25,000 entries a second just after the flood to about 6,000 for the last minute. The checker could not tell why. The gateways duelled four times
meanwhile, no profile was taken, and other work on that core was not ruled out. The validators' logs then showed [a storm of view changes](overload.md#leaders-replaced-because-the-machine-is-slow).

**After that was fixed**, at 13dea14, the unchanged check was run once with each seed that had failed. All 23 rules held in each, and the floods drained in 73 s
(930110056), 62 s (65404907) and 40 s (693368660, 4 × 30). These three runs were made by the author of the fix.

**A test that was changed after it had failed.** `old-folder` first failed at ae70e5d because the check's copy of a real folder
had lost its two empty subfolders, and the validator makes those before it refuses. The copy now has them, as the real one did.
The comparison is the same.

The fourth reader's verdict: **the change is sound, and the test as strict.** Two folders written by the program of b7ceba8, one before its first
checkpoint and one after, both had `checkpoints/` and `profiles/`. The program of f1851bc refused each, with and without `--trust-journal`, and
left every name, mode and byte as it was. Without the two subfolders the first failure came back, and their creation was the only difference.
So a copy that has lost its empty subfolders does gain them again, which loses nothing. The fixture has no checkpoint, so only that trial by hand
shows that old checkpoints are spared.

## Large batches and stuck committees

A fifth reader listed the promises again, at 451f2f5. **No run had tried shards under a fault**: the usual load makes batches of a few KiB, and only
**overload**, in which no validator fails, makes some of over 256 KiB (29 to 40 in a run). Enough transfers would be too many to record, so `-heavy` adds a
processor that opens accounts with full profiles, at ten times the bytes. The check now also reads every slot of the raw log. That gave the rules
`certified`, `seats`, `bundles` and `opened`, and `shards`, which fails if a fault met no large batch. The fault **stuck** has a whole committee censor. It is
not among the default faults, so old seeds draw what they drew before.

| `go run ./test/check …` (output in `c7b185c:results/checks/one-machine-451f2f5.txt`) | Transfers | Flood drained in | Result |
|---|---|---|---|
| `-rounds 1`, seed 721263465 | 1,710,669 | 69 s | The 26 rules that it tries held |
| `-committee-size 30 -rounds 1 -rate 1000`, seed 675139954 | 1,546,604 | 58 s | All 26 held |
| `-seed 930110056 -rounds 1` | 1,747,157 | 51 s | All 26 held |
| `-seed 693368660 -committee-size 30 -rounds 1 -rate 1000` | 1,662,950 | 56 s | 25 of 26. **Failed** `honest-votes` |
| `-seed 65404907 -rounds 1` | 1,782,507 | 58 s | 25 of 26. **Failed** `honest-votes` |
| `-heavy -rounds 1`, seed 515472260 | 220,596 | | 25 of 26, with 429 large batches. **Failed** `shards`: none met **blackout** |
| `-heavy` at 2 × 30, with five faults, seed 207744703 | 35,775 | | All 26 held, with 98 large batches |
| `-heavy -faults stuck -epoch 60s`, seed 749064931 | 84,264 | | All 25 held. A writer used all 1,024 numbers of its window, so it did jam |
| `-short`, seed 23281961, 51 s | 20,458 | | All 24 held |

A first trial of `-heavy`, on one committee with the fault **leaders** alone, had passed too.

**A validator served a damaged proof.** Both failures of `honest-votes` came just after **damage**, and named a validator that really had equivocated, as a liar,
in an earlier fault. Every `equivocation` in the validators' logs is from that time. With 65404907, the inverted byte had hit the name of the field `signatures` in
a file under `evidence/`. Tried by hand, `/evidence` serves such a file with signatures of zeros, which the check takes for a new proof, and `tidewater evidence` refuses.
With 693368660 a later wipe had taken the file, but the seed's draws put a flip in that same word, at about that validator's turn. A byte inverted in a signature
makes the whole page answer 500. So no honest validator equivocated and no client got a wrong answer, but a damaged disk does not "need nothing".

**The blackout met no large batch** because the gateway that makes them became the writer a second after the check had called the fault over. All its requests
were then answered. The rule was left as it is, so `-heavy` can fail in this way again, and no run here shows shards across a blackout. Nor does any liar's log show a
lie about a shard itself: liars withheld, delayed, forged and equivocated on proposals, whose sizes they do not log.

## Repeated after damaged proofs were fixed

A sixth reader ran the programs of 2622ec0. Each run was made once, and none failed. The runs at 4 × 7 had 8 cores, not 16, and rounds of 200 ms.

| `go run ./test/check …` (output in `c7b185c:results/checks/one-machine-2622ec0.txt`) | Transfers | Flood drained in | Damaged proofs | Result |
|---|---|---|---|---|
| `-seed 693368660 -committee-size 30 -rounds 1 -rate 1000` | 1,574,031 | 37 s | At 7 validators | All 26 rules that it tries held |
| `-seed 65404907 -rounds 1` | 1,739,685 | 44 s | None reported | All 26 held |
| `-rounds 1`, which drew the seed 96936329 | 1,843,298 | 40 s | None reported | All 26 held |
| `-heavy -rounds 1 -seed 515472260`, with the check of 3429eea | 218,412 | | | All 26 held, with 464 large batches, 13 of them from **blackout** to its recovery |

**Those passes do not show the fix by themselves.** A seed does not fix the timing. Only in the first run did validators warn of a damaged proof, and all seven
files failed to parse, which `honest-votes` would not have noticed before either. So it was tried by hand, on a running validator with a real proof of 723 bytes.
Each byte in turn was inverted in a copy beside the good file:

| What `/evidence` gave | At 451f2f5 | At 2622ec0 |
|---|---|---|
| 500, which hides the good proof | 625 | 0 |
| The good proof and an altered one | 80 | 0 |
| The good proof alone, with a warning in the log | 0 | 705 |
| The good proof twice: the byte was in the name of a field whose value is 0 | 18 | 18 |

Nor does 2622ec0 show the file of the earlier failure, an empty file, half of one, `null`, or a proof changed to name another signer.
In these runs a 500 from `/evidence` broke no rule. It now breaks `honest-votes`.

**A test that was changed after it had failed.** The miss of `shards` was the check's mistake. A blackout kills every gateway, but the check judged the recovery by the
prober's alone. Since 3429eea, a heavy run has not recovered from a blackout until every opening that was unanswered at a kill is committed, and `progress` fails if that
takes more than the usual patience. Later requests are not waited for. The rule `shards`, the load, the draws and the other waits are as they were. The stretch in which `shards` counts
batches does grow by this wait, which took 0.23 s in the run above. It shows that large batches are sealed in the recovery, not that shards were in flight at the kill.

A seventh reader's verdict: **the old test was wrong, and the new one is as strict about every promise.** The old one gave the opener's gateway only as long as the
prober happened to need, which no document promises, and which shrinks as the network gets faster. The rule `shards` by itself is now easier to meet, but it
guards coverage, still needs a batch rebuilt after the restart, and the added wait can fail. With the opener's gateways left dead after **blackout**, at 2 × 5 with
`-patience 15s`, `progress` failed on that wait, for 227 requests. With them restarted, all 25 rules held. The wait's only bound is the patience, so a gateway
that is merely slow to write again is not caught. The failed run's record was gone by then, so its cause rests on its output and the account above.

**A fourth time on real machines**, at 2622ec0, it was run once, with the third time's network and timetable of faults. All 23 rules that this mode can try held, over
544,537 transfers and the logs of 16 validators (output in `c7b185c:results/checks/real-machines-2622ec0.txt`); no log shows a panic, and only wiped validators distrusted
their journals. Nobody lied, and `censorship_suspected` was logged 4 times (50 before), never by a validator that did not yet vote (47 before): all four came from the
region that had been cut off, within 2 s of its return, and `fence_unfair` came 9 times (once before), all for one height as the cut began.

## Repeated after `whole_kib`

An eighth reader listed the promises again, and ran the programs of 5b80667 with the check unchanged. Each run was made once, with a fresh seed, on 24 cores of one machine.
**This commit was not run on real machines**, so nothing here shows true power loss or slow links.

| `go run ./test/check …` (output in `c7b185c:results/checks/one-machine-5b80667.txt`) | Seed | Transfers | Restores from a checkpoint | Result |
|---|---|---|---|---|
| `-rounds 1` | 278511773 | 1,811,197 | 25 | All 26 rules that it tries held. The flood drained in 32 s |
| `-committee-size 30 -rounds 1 -rate 1000` | 54880675 | 1,555,912 | 136 | All 26 held; 34 s |
| `-heavy -rounds 1` | 996805594 | 220,650 | 7 | All 26 held, with 418 large batches |
| `-heavy` at 2 × 30, with five faults and `TIDEWATER_WHOLE_KIB=256` | 677722869 | 41,420 | 0 | All 26 held, with 111 large batches |

The last was added because committees of 30 on one machine now send batches of up to 1 MiB whole. In each run all validators ended with the same two checkpoints, byte for byte, and no log shows a panic.

**By hand**, 4 × 30 took 100,000 transfers a second for 20 s from `bench --audit`, with whole batches. All five leaders were killed at once, twice, and paused once for 3 s, and three validators
were wiped, the seal's leader among them. All 2,000,000 were answered, none wrongly. The wiped restored a checkpoint, and nine of the hurt validators gave the same log.
The p99 was 3.3 s and the longest gap 3.1 s: the seal changed its view 2.1 s after the first kill, and did not replace its paused leader before that woke. 120 validators shared the cores.

We followed that up on the same 24 cores and load, with 7414c74 and 5b80667 in turn, three times each. Pausing all five leaders cost a gap of 1.1 to 1.2 s in every run. Killing them twice then cost 1.1 to 1.2 s
at the older commit, and 1.2, 1.2 and 2.1 s at the newer. A second pause after that cost 2.3, 2.3 and 2.5 s, against 1.3, 2.2 and 3.4 s. So both grow slower after many changes of view, as the
stretching of timeouts would have them; three runs cannot say whether the newer is worse. The check has since been made to set `whole_kib` to 256 by itself.

**Not tried:** the memory taken at the start, mixed `whole_kib` in one committee, and whole batches on a slow link. No rule is aimed at staggering or its limits,
and nothing shows whether it happened in these runs. The rest is under [not checked here](../test/check/PROMISES.md#not-checked-here).

## Repeated on the second core, with payments

A ninth reader listed the promises again. The check knew nothing of payments, privilege or the horizon, so it gained eight rules for them.
One replay now executes every kind of entry. A second model beside the first would have been less work, but holds and freezes change the
outcomes of plain transfers too. The output in `c7b185c:results/checks/one-machine-4f7167e.txt` has the list and every run, the failed ones included.
No run at 4f7167e gave a wrong answer, and 35 of the 36 rules held. **It was not run on real machines.**

Before that, it found two small defects, which are fixed. `verify` did not say which hold a rejected answer was for. And under a horizon, the end
of an old hold lost its reference in statements. The check had two faults of its own. Its forgeries of fields in plain sight left out the receipt's time,
so they were not shown to be refused for the change; and it did not know the quota of new accounts, which a heavy run uses up.

**`overload` fails, and the rule stands as it was.** With 28 validators on one core, 229 transfers were logged during the flood, and 65 requests
were unanswered two minutes later. At 5b80667 it was 415,618, and none after 32 s. The fleet recovers within seconds once it has its cores back.

| Guess | Trial | Result |
|---|---|---|
| Other programs took the core | Measure the validators' CPU | They had about 0.9 of it. That is not the whole cause |
| The new payments load is too much | The older check, on the same programs | It fails too: 153 unanswered, with about 0.7 of the core |
| Writers send their backlog again after every block | A congestion window in the writer | No help: 98 unanswered. Dropped |
| Rounds of 50 ms cost more than the core has | No flood, only 2,000 transfers a second from `bench` | 1,390 a second, and a median wait of 16 s; 43% of the CPU verified BLS signatures |
| The same | The flood at 8 × 4 with `--round 200ms` | 701,170 logged during it, against 48,483; drained 25 s later |

Each is one run, on a busy machine. Timeouts stretch when CPU is short, but rounds do not, so a fleet far below its sizing does almost no
useful work. A longer `--round` at founding avoids that. Leaders that use fewer of their slots while they lag might cure it; that has not been tried.
