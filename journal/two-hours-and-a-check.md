# Coded history, an upgrade and the seal, checked from outside

Date: 2027-01-08. Commit: f4d771b. Status: history.

**Method.** A model that read only the documents added 17 rows to [the promises](../test/black-box/PROMISES.md), and four scenarios to [the check](../test/black-box/README.md).
Real processes failed under load, on one to three cores of a shared AMD EPYC. From 18:08 on, the whole CI often ran on those cores too. Seeds were 4701 to 4703.

| Commit | Runs | Calls | Broken |
|---|---|---|---|
| dab1320 | 12 | 266,402 | B12 in `coded`; B9, G1 and P18 in `fast-clocks`; mistakes 1 and 2 |
| 9de0f4b | 8, five of them old scenarios with `--keep 2s` | 190,702 | A1 in `coded`; mistake 3 |
| 73f7dbd | 5 | 158,154 | B12 in `coded` |
| abfda84 | 25 | 342,898 | Nothing |
| f4d771b | 18 | 341,376 | B12 in `coded`; B9, G1 and P18 in `fast-clocks`; mistakes 4 and 5 |

At f4d771b, 91 rows held, 7 broke and 22 were not exercised. No receipt was false, and no block was lost. `tokens`, `long-freeze`, `flood` and the heavy scenarios are among those that did not run.

- **`fast-clocks` is still broken.** While all clocks are fast, a gateway with a horizon calls a new key `forgotten`. Once they are set back, the log waits.
- **B12.** At 4 × 4, after an amendment, one committee stayed as it was in about every second epoch. Two operators then had a validator in every committee, and their shares outrank moving. That is the likely cause.
- **A1.** In a stall before a new roster's first seal, an audit with that roster as its anchor reads nothing.
- A gateway of c7b185c that is put on a switched folder keeps running, and rewrites files of that cache. The new one then works on it. A validator's folder turns the old program away.

**The check's own mistakes.** B8 blamed every `upgrade` entry. Each now needs its own recorded submission of a switch, and `--doctor` plants one that has none. Four others were in `coded`, which ran again with the same seed once they were mended.

1. K7 asked for an audit with an open end, which needs a quorum. It now names the last position.
2. K6 met a refusal for the risk of a stall, and not of a loss. It now waives the first.
3. It then left ten holders, which the rule allows, and the waived stall came. It now leaves nine.
4. It took a validator for `complete` by a sample from before its restart, failed, and left fifteen frozen. That broke A1 and B9. It now asks the process.
5. `api` was given one core, where it needs three, and missed the time limits of P3 and P28. On three, with the same seed, it broke nothing.

## Two losses of power in a crowded fleet

The last scenario of [the wide fleet](restarts-in-a-wide-fleet.md) ran again, unchanged: 56 validators on five cores, at 20,000 transfers a second. Every answer was audited, and none was wrong.

| Commit | Coding | p50 | p99 | Longest gap |
|---|---|---|---|---|
| 447e5dc | Off | 0.54 s | 16.0 s | 13.0 s |
| dab1320 | Off | 0.66 s | 17.5 s | 15.1 s |
| 9de0f4b | On | 1.62 s | 24.2 s | 17.9 s |
| 73f7dbd, partly beside CI | On | 1.37 s | 33.0 s | 16.4 s |

Each is one run. The earlier p99 of 38 s came from 157,000 transfers that were still queued at the second loss of power.

## Two hours

Sixteen validators of dab1320 had two cores, `--keep 60s` and 1,000 transfers a second from three gateways. A fault came every two minutes: kills, freezes, halts, wipes of up to a quarter, damaged shares, a liar, or a lost gateway.
Eight validators and two gateways were never restarted. Memory and disks were sampled every 30 s. There were 58 faults, and no process exited by itself.

- **All 7,200,000 answers match the audit** of a validator that held only shares of old blocks, and a separate replay gives the same outcomes. That audit took 165 s.
- **Each validator's disk grew only by its share:** 159 MB, beside a whole log of 439 MB. Its whole blocks stayed under 9 MB. Each shard of all 119 volumes had four equal copies.
- **Memory was flat in six of the eight,** whose ten-minute medians stayed within 11 MiB from the 20th minute. Two went from 128 to 168 MiB and from 135 to 183, mostly in one step, and held that for the last 50 minutes.
  Serving coded blocks may explain a step. Their live heaps grew by 7 to 10 MiB, most of all in the mesh's readers.
- **Gateways' memory rose and fell** every half hour. The peak went from 159 to 179 MiB with undated keys, and from 157 to 171 with a horizon of ten minutes. Their disks peaked at 408 and 89 MB.
- **A following audit grew** from 27 to 39 MiB, and had not levelled off.
