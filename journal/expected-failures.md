# Expected failures, fresh seeds, and plots for rare rules

Date: 2027-01-05. Commit: 2adf503. Status: current.

**The problem.** CI was green for the wrong reasons. It ran the seeds on which the code had been tuned, and 4 of the independent check's 20
faults. Missed targets had looser bounds beside them, up to ten times the healthy p99. Three of eight safety bugs that a reviewer planted
passed every test and 1,000 seeds.

## Misses

| Option | Why not |
|---|---|
| A looser bound beside each missed target | It reads as a pass, and it drifts up |
| Skip the test | Its checks of safety go too, and nobody learns when it is fixed |
| Expect the whole test to fail | A fork in that test would be excused |
| **Expect one named limit to be missed** | A listed miss can grow unnoticed, except by whoever reads CI's last lines |

That last cost is real. The first run without the looser bounds showed six dead in one committee of ten, where the bound had been four. The cause was not traced.
A listed limit that is met fails the run, so the list cannot rot, unless its entry says that it depends on a real clock.

## Seeds

Random seeds would make CI flaky, and fixed ones stop finding anything. So 400 seeds, and the order of the independent check's faults, follow
from a hash of the protocol's source. A commit gives the same result every time, and each change to the protocol meets new seeds. About one mixed
seed in 4,000 was known to fail, so about one such change in ten may meet an old defect. That is the purpose.

## The three bugs

More seeds would not have helped: each bug needs several rare things at once. Each now has a plot that loses messages by what they say, so that it
survives changes of timing. The seeds are the first to fail in one parallel sweep.

| Bug | What was missing | Caught by |
|---|---|---|
| A NewView prefers the first try's endorsed header to a later lock | No liar reported a certificate that only the liars had | `two-locks`, seed 6 |
| No wait after a nonce in a header | The referee waited for a second vote. It now checks the wait itself | `hailed`, seed 4 |
| An endorsement is unchecked after a view change | The false endorser was shunned for its first block, long before a view change. The referee judged receipts with the verifier under test | `late-forgeries`, seeds 11, 12 and 16, for three forms of the bug |

## CI's time

The figures are from a machine that others were using too, so only the CPU times carry over.

| Piece | Measured | Change |
|---|---|---|
| The table of faults | 51 minutes of CPU, with a long tail on few cores | It runs beside the planted bugs, the models, the linters and the fresh seeds |
| Planted bugs | 31 minutes of CPU, one bug after another, each a build on few cores and a sweep | Four at a time. The slowest to show, in which the lowest lock wins, is now hunted in `two-locks` |
| 4,000 mixed seeds | 30 minutes of CPU | The 400 fresh ones add a tenth |
| The gateway's 300 damaged folders | 10 minutes of waiting, when the other long tests took 6 | The independent check, the TypeScript package and the release run meanwhile |
| 19 faults on 3 × 4 | 232 s in one network | Two networks, of about 150 s each |
| `overload` | 252 s | A third network |

No real process shares the machine with a sweep. With fewer than 16 cores, all stages run in turn.
