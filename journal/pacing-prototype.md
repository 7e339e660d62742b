# A prototype of pacing for a fleet that is short of CPU

Date: 2027-01-05. Commit: ce3d5c5. Status: history.

**Problem.** [Short timeouts](faults.md) made the fleet collapse when it was slow. The estimate behind them moved only a sixteenth for each batch, so a
slow height lost its leader and its batches, and those came back with more. On 960 validators under uneven load, the thaw of nine frozen members in every committee
stopped the log for 16 s.

The prototype put each remedy behind a letter of `TW_X`, and `TW_X=best` turns on those that helped.

The code is kept in the history, as a patch to ce3d5c5: `git show 74abace:journal/pacing.patch`.

1. **One estimate for every timeout**: the median delay of the last eight batches, or the validator's own lag. It rises at once, and falls slowly. Most of the gain is this.
2. **Seals open the slots.** A round is not due until the one twenty before it is sealed, so the timetable slips in a stall.
3. **Standbys and sources are taken from the signers of the last seal**, who have just shown that they are alive.

## What it gave

On one busy machine, for 15 s: the median of transfers committed a second, and the range of the p99. A dash means that some were never answered.

| Validators, cores, offered | Runs | c7ff9a5, before waves | ce3d5c5 | `best` |
|---|---|---|---|---|
| 4 × 7, 1, 20,000 | 3 | 18,937; 1.0–1.2 s | 17,220; 3.3 s or more | 18,962; 1.5–1.6 s |
| 4 × 7, 1, 60,000 | 3 | 56,543; 1.3–2.9 s | 22,169; – | 55,673; 1.8–2.2 s |
| 4 × 7, 1, 160,000 | 3 | 53,566; – | 12,082; – | 82,425; – |
| 4 × 30, 3, 50,000 | 1, 2, 1 | 8,803; – | 144 and 2,163; – | 34,761; 7.0 s |

On 960 validators at 200,000 a second, one run each: the p99 during the fault and the longest gap, in ms.

| Fault | ce3d5c5 | `best` |
|---|---|---|
| Nine in every committee freeze | 3,342; 836 | 2,392; 1,315 |
| They thaw, 20 s later | 7,274; 5,704 | **1,098; 629** |
| For 15 s, a machine's four validators share one core with four busy loops | 1,655; 951 | **3,408; 2,565** |

**It was not taken as it was.** It cured the collapse and the thaw, but doubled the wait of the starved fleet. It also let censors last longer than their
test allows, sealed twice a second when idle, and hardly bounded the bytes in flight. No promise of safety failed in 300 seeds of each variant.

## What else it showed

- **Eleven heuristics could go.** Over 19 trials of the cost model and three seeds, the geometric mean of the p99 was 1,670 ms at ce3d5c5, 1,125 with `best`, and 1,134
  with `lean`, which is `best` without them. Only narrow links missed them.
- **Gating the slots alone loses.** With processors six times slower, transfers waited 21 to 26 s, against 10 to 19 s before and 3 to 5 s with `best`.
- A window of bytes at the writer shortened the gaps, and cost 29% of the rate at 4 × 30 (one run). Shorter headers gained nothing.
