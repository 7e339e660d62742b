# The black-box check under protocol 4

Date: 2027-01-08. Commit: e6b9273. Status: current.

**Question.** CI runs four of the check's scenarios. Do the others hold with the trust period, salted leaves and memo keys that rotate?

**Method.** `test/black-box/all` with seed 1 on 32 quiet cores, which took ten minutes. Sixty scenarios ran once. The heavy seven were left out, and so was `tokens`, which needs `prlimit`.

**Result.** Fifty-six broke no promise.

| Scenario | Promise | What happened |
|---|---|---|
| `iso-scheme` | I1 | Copies of paid transactions get no final status once their key is lost, as [before](bug-w4p-pending-after-a-lost-key.md) |
| `fast-clocks` | G1, P18, B9 | All clocks were fast and were set back, as before. It is a stated limit |
| `stranded` | O2 | A validator that has lost its anchor too, and whose peers all have new keys, waits for one. The scenario expects it to vote unaided, which [the trust period](trust-period.md) does not provide |
| `refetch` | No verdict | It was stopped at 600 s in its last step, as before |

The simulator's two sweeps under protocol 4 also passed once with `-seeds 9000`, which is 2,400 runs.
