# Tomes and menders under faults

Date: 2027-01-10. Commit: 1c58850c. Status: current.

A model that had not written [tomes](tomes.md) or [menders](menders.md) tested them against docs/operate/history.md and docs/backups.md. It lost no share, and no answer was wrong.

**What it found.** In the first four cases a validator was `complete`, and claimed shares that it lacked, until the scrub came by. With a year of history that takes two weeks.

| Fault | Mended by |
|---|---|
| A peer's tome is copied over its own. The mark beside it still named its own place | Each row names the place, and a start reads the last row |
| A tome is cut within its last share, so that both end descriptors are sound | A start reads the last byte that the table names |
| A backup with a rotten tome is restored | `mark-restored` deletes the marks |
| A binding meets a rotten share. It said nothing, and wrote most of that tome again in each beat | It begins a new pass |
| A binding judged the room by its first share, and counted a dead process's draft as used. After a quiet hour it could fill the disk, which stops the validator | It judges by the mean so far, before each write |

Reading the shares at a tome's ends would have caught the first two as well, but costs a start 5 GB for each year.

**Runs on real processes.** All had two cores. An epoch is at least 0.8 s, so the programs were built with tomes of 32 or 384 volumes. The store's tests have 1,024. An audit agreed with all 74,000 answers.

| Validators | Faults | Result |
|---|---|---|
| 16, founded by 537f0ad | A rolling upgrade and the switch; the old program put back; a wiped disk, a deleted and a cut tome while three lied; eight kills around bindings | A tome had the bytes of the old files. The old program refused, and changed nothing. Each rebuilt tome was the same as before |
| The same, stopped | `node import` from four folders with tomes, one of them rotten | 1,715 blocks, none missing, and the sources unchanged |
| 84 | 21 lied as twins and menders. 50 others lost four shares each at once, so that 24 had only a lying twin for each | All were repaired in 10 s. Each fetched about its own shares, so none decoded for itself |
| 16, after the mending | A wiped disk beside two busy loops and a loop of syncs; a rotten backup; a peer's tome | None was `complete` before it had fetched its shares |

**Still slow.** That wiped validator took 60 s for 410 small shares, and without the loops a repair made nine a second. The likely cause is that each share's syncs count as 5 ms against a budget that is at its least. That was not traced.

**Not tried.** Tomes of 1,024 or a full disk on real processes, vouchers on real processes, a backup that races with a binding, and 960 real validators. Manifests that lead past a lost block were only read, and their tests run.
