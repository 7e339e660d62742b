# The black-box check under protocol 4

Date: 2027-01-08. Commit: e6b9273. Status: current.

**Question.** CI runs four of the check's scenarios. Do the others hold with the trust period, salted leaves and memo keys that rotate?

**Method.** `test/black-box/all` with seed 1 on 32 quiet cores, which took ten minutes. Sixty scenarios ran once. The heavy seven were left out, and so was `tokens`, which needs `prlimit`.

**Result.** Fifty-six broke no promise.

| Scenario | Promise | What happened |
|---|---|---|
| `iso-scheme` | I1 | Copies of paid transactions get no final status once their key is lost, as [before](bugs/bug-w4p-pending-after-a-lost-key.md) |
| `fast-clocks` | G1, P18, B9 | All clocks were fast and were set back, as before. It is a stated limit |
| `stranded` | O2 | A validator that has lost its anchor too, and whose peers all have new keys, waits for one. The scenario expects it to vote unaided, which [the trust period](trust-period.md) does not provide |
| `refetch` | No verdict | It was stopped at 600 s in its last step, as before |

The simulator's two sweeps under protocol 4 also passed once with `-seeds 9000`, which is 2,400 runs.

**Since then,** three of those ran again with seed 1, on a busy machine.

| Scenario | Cause | Now |
|---|---|---|
| `iso-scheme` | The scenario gave no `--former-key-file` | It tries [both ways](changed-tests.md), and breaks nothing |
| `stranded` | It gave no anchor | It gives one, and breaks nothing |
| `refetch` | The product's [rate of old blocks](bugs/bug-h12a-an-archive-refills-slowly.md) | At 55d1213 it ends in 460 s, and every validator is complete in time. It broke B1, on receipts that carry a later header and its amendments |

Halving the toll of an old block also let `refetch` end, in 500 s. That was dropped once headers named their parents' votes, since it took the time from votes.
`fast-clocks` was not run again, and is left failing: [no rule keeps both promises](bugs/bug-h10-fast-clocks.md) that it tests.
