# Liars on real processes

Date: 2027-01-04. Commit: aef9db8. Status: current.

*The program stands. The figures are from before [waves](waves.md).*

The simulator's liars conspire, and see the whole world, so they could not be moved into a process. `tidewater-liar`
has simpler ones that act alone, between a real node and its honest core. It is a program of its own, and a test in
`test/layers` keeps its code out of `tidewater`.

## What they cost

`scripts/liars.sh LIES`: 4 × 30 on one machine, 9 liars in each committee, 20,000 transfers a second for 20 s, epochs
of 5 s so that liars get turns at leading. One run each, beside other work. In every run that reached its end,
every transfer was answered and an audit agreed with every answer.

| Lies | p50 | p99 | Longest | Load average at the start |
|---|---|---|---|---|
| none | 271 ms | 390 ms | 421 ms | 28 |
| `slow` | 1,164 ms | 1,846 ms | 1,978 ms | 51 |
| `censor`, of everyone | 273 ms | 1,867 ms | 2,415 ms | 80 |
| `withhold` | 295 ms | 670 ms | 820 ms | 85 |
| `fence` (only one liar had the chance) | 281 ms | 406 ms | 469 ms | 65 |
| `equivocate,forge,false-answers` (stopped: its audit stalled) | about 280 ms | at most 557 ms in any second | – | 75 |
| The same, after the fix below | 372 ms | 1,985 ms | 2,494 ms | 298 |
| All seven (none had the chance to fence) | 566 ms | 3,324 ms | 4,063 ms | 220 |

The last two rows say more about the machine than about the liars. `slow` is the only lie that moved the median by
itself: a liar that stays inside every timeout keeps its place, and the delays of a committee's leader, the relays, the
aggregators and the seal's leader add up. All these runs came before leaders were ranked by quickness, and all
but the last row but one before late headers counted against the seal's leader.

## What they found

An audit made no end in 90 s. On a bad or missing answer the auditor turned to the next ID, and doubled its timeout,
and one operator's or machine's validators have neighbouring IDs. It now turns to one at random.
