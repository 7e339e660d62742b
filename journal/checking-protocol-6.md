# The promises of protocol 6, checked under faults

Date: 2027-01-10. Commit: ec6e8769. Status: current.

A model that wrote none of the product listed what the requirements and the manual promise, recorded clients' calls under load and faults, and judged them.
The list is [the black-box check's](../test/black-box/PROMISES.md). It gained 17 rows and 11 scenarios for what is new since 537f0ad. **No run lost a payment, or gave a wrong balance or verdict.**

## What broke

| Finding | Seen | Now |
|---|---|---|
| Repeats of a revocation each took a place in the log's list. 19,268 entries named 16,383 tokens, and a true token no longer fitted. A stolen token could fill the list with one ID | `full-list`, 38b4ce9 | Mended: repeats share a key. Two gateways that log one token together still take two places. We left the log's rule alone, since it would need a set for each processor |
| A gateway that was learning took 1,054 made-up tokens, where 1,024 are promised | The same | Mended: it answers 503 |
| A gateway under full memos takes 479 MB on 4 cores and up to 513 MB on 8. The guide promised 400, and 537f0ad takes 335 | The script of bug 297, 38b4ce9 | **Not mended.** The guide now allows 32 MiB for each core |
| After snapshots, a validator whose own vote is in the lost seal shows no `waits`. It does not vote | `witnesses`, 38b4ce9 | **Not mended.** The guide says so |
| Probes waited 6 to 13 s, where the bound is about 6 s | Six scenarios on a busy shared disk, bf1c4279 | Five of the six stalled at a moment that another network shared. All held with their folders in memory, five of them with the same program and seed. We did not time the disk, so the cause is inferred |
| A probe waited 21 s after a blackout, beyond the bound | `full-list`, while a CI ran on its two cores | It held with the same program and seed after that CI |

Three checks were changed after they failed. [Two had a second reading](testing-the-late-fixes.md). In the third, `full-list` looked for the number 16,384 in a refusal that now says that the list is full. A second reader found it as strict: it still needs the failure and its cause, and the next claims count the list.
Our first test of the seal leader's wait was empty, since no committee of under 10 ever takes it. A build with one more line of log showed that 3 × 10 does.

## What held, on ec6e8769

| Promises | Scenario, with seed 7107 unless it says otherwise | Calls |
|---|---|---|
| A rolling upgrade from 537f0ad, faults in a mixed fleet, and the switch while committees lack votes (U7, U4, E4) | `rolling`, 3 × 10 | 53,701 |
| A ledger of protocol 3, going back, and a switch in a blackout (U1 to U6) | `upgrade` | 45,901 |
| One verdict for an identifier; pages in shares (I13, I14) | `verdicts` | 21,556 |
| Revocations, their cap, and room after a new key (T2 to T4) | `revocations`, `full-list` | 62,036 |
| Limits on tokens and on outflow, permits and closures (T1, C6, C7) | `limits` | 19,768 |
| `pay` when it is killed, and its refusals (P32, P33) | `files` | 18,138 |
| The wait for processors, and snapshots of every machine (R1, R2) | `witnesses` | 22,448 |
| A restart order (R3, R4) | `order` | Not counted |
| Shared reads of old blocks (R5) | `followers` | 24,229 |
| Checkpoints' files that are cut short (R6) | `cut-checkpoints` | 29,018 |
| Committees that lack one or two votes (E4) | `near-quorum`, 3 × 22 | 20,702 |
| Several faults at once, instant payments, tokens, the roster, audits and lost leaders | `mixed`, `leader`, `iso-crash`, `tokens`, `roster`, `auditing`, `audit-fork`, with seed 7108 | |
| The five core promises, by a second judge | `test/check -short -seed 7106`: 38 rules held, and 3 were not tried | 183,729 |

All but `order` and `audit-fork` also judge every answer against the audited log. Five falsified records showed that the judge's new rules can fail.
Earlier, 27 older scenarios ran on bf1c4279 with seed 7102, and 21 on 10592b6a with seed 7105. They cover lost power, coded history, liars, clocks, links and keys. Only what is above broke.

**The scripts of old bugs.** All 164 ran on 38b4ce9, and 146 held. On ec6e8769, 157 ran and 141 held; the other seven, which include those of 297, were left out for their load.

| Scripts | Verdict |
|---|---|
| 115, and 297 with memos | They show. 115 is a known issue |
| 210, 276, 288 and two of 239 | Outgrown. They held on 38b4ce9 once they waived or started the processors, logged no revocation of their own, or switched from 5 to 6 |
| 103, 104, 110, 133, 213, 237, 257, 259, 275, the third of 239, and 297 with holds | Not judged. Their first steps no longer give what they need, such as a payment under protocol 3. We read that from their errors, and from the source of some, and did not adapt them |
| 212 | A race. In 2 runs of 8, validators stop at the second log before the gateway sees it, and the gateway gives 503 in place of exiting |

## Not checked

- Credit for writers, beyond one processor's flood. No overload was run, nor any of the seven scenarios with heavy load.
- Rates, memory and fleets of over 66 (B15, P30).
- The daily issue, a day's end, the authority's permits under these faults, the network's bound on holds, `--no-issue`, a pain.001, and checking a return on request.
- A restart order among liars, or with amendments in the lost blocks. `pay` met nine faulty files, all with the same columns.
- Seventeen older scenarios, mostly of archives and former keys.
