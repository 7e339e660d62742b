# Five levers on the wait, none of which moved its p99

Date: 2027-01-05. Commit: ce3d5c5. Status: history.

**Problem.** [Waves](waves.md) left the p99 at about 460 ms, and called chained heights the largest gain that was left. In
[the cost model](cost-model.md), the slowest 1% of transfers spent 129 ms waiting for the height before their own, and 96% of them
fell in bursts. So the candidates were built as throwaway code, each behind a letter of `TW_X`, before any was made safe.

The code is kept in the history, as a patch to ce3d5c5: `git show 74abace:journal/latency.patch`.

| Lever | Letters | What it does |
|---|---|---|
| Place | `p`, `l` | An epoch's first leaders all sit in one region |
| Relays | `r` | A leader sends one copy of a batch to each other region, and a member there hands it on |
| Hubs | `e` | The seal's votes are added up by column, so that a phase crosses between regions once |
| One vote | `j` | The prepare vote on a height is also the commit vote on the one before. **Unsafe as built** |
| Continuous drafts | `f`, `d` | A height opens as soon as a validator has voted on the last, and a draft does not wait for certificates. **Unsafe as built** |

With `s`, writers follow nearer validators; with `t`, rows take turns as hubs; with `z`, only every fourth seal is checked.
The unsafe variants send the messages that a safe one would, but cannot take a header back.

## What they gave

These are p50 and p99 in ms, for 32 × 30 at 200,000 transfers a second. The model's are of its slow machines, with seeds 1, 2 and 3. The real ones are
single runs of 30 s on 240 two-core machines in four regions, none of them central, with answers checked but no audit. Variants with `j` or `f` had rounds of 66 ms.

| `TW_X` | The model | 960 real validators | Cores for each |
|---|---|---|---|
| None | 293/390, 327/441, 335/443 | **334/459, 338/475** | 0.17, 0.16 |
| `plesr` | 248/348, 251/342, 251/350 | 305/460 | 0.18 |
| `jes` | | 298/467 | 0.16 |
| `pljr` | | 323/516 | 0.14 |
| `pljesr` | 247/336, 241/311, 242/302 | 314/517 | 0.16 |
| `plfezsrdt` | 218/297, 213/297, 214/315 | 273/456 | 0.17 |
| `fezsdt` | | 247/494 | 0.16 |

**Choice: none of them.** The median fell by up to a quarter, and chaining nearly halved the time between seals, but the p99 stayed or rose.
Our explanation, which no run has isolated, is that the tail is a queue for CPU during bursts, which fewer round trips do not shorten.
Chained heights would change the rules of agreement, and are not worth that until a burst is cheaper.

**Wrong guess: that the model could rank them.** It promised about a quarter off the p99, and the fleet gave nothing. It had erred the same way about a quicker beat before.

Others lost even in the model: one vote without placed leaders (a p99 of 376 ms), overlapping heights in rounds of 50 ms (399 and 416, short of CPU), and waves of
eight in rounds of 100 ms (443).
