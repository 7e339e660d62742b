# 116: one late volume made most of a fleet code everything for five minutes

Date: 2027-01-10. Commit: da21acf9. Status: current.

**Found by** a model that read the counters of 240 real validators. 137 of them were coding every volume alone, where [a panel](../coding-once.md) is 90.

**Cause.** A validator that had waited in vain for one volume's vouchers coded every volume for five beats, whatever had been missing. And volumes were late for no fault of their panels:
when the log faltered, a panel rested for up to 15 s, which was just as long as the others waited.

**Fix.** After a shortfall, a validator counts towards a panel only those who have vouched since, and goes further down the lot for the rest. There is no timer.
The wait runs on for a sixth of a beat after a rest, and after the validator has its own shard. A tally needs as many vouchers as before, so old blocks are as safe.

`BenchmarkPanels240` runs 240 keepers for seven simulated minutes, with a volume every 4 s. Each figure is one seed. Work is by `BenchmarkCoding960`, where a panel alone costs 18.2.

| | Coded alone, before | Now | Work in ns a transfer, before | Now |
|---|---|---|---|---|
| One volume in 100 is late | 53% | 39% | 21.5 | 18.5 |
| One in 30 | 75% | 40% | 25.9 | 18.9 |
| A quarter is silent | 98% | 54% | 30.9 | 21.7 |
| A third lies, and is silent whenever that makes a panel fall short | 98% | 86% | 31.0 | 30.1 |

Among 16 real validators with beats of 4 s, four froze for 5 s. In spans of 8 s, the others then coded 75, 78, 69 and 57% alone before, and 75, 60, 50 and 57% now. A panel is 44%. That is one run each.

**Does coding disturb votes?** The real fleet's p99 was 2.7 s "with coding" and 0.9 s without. But every network of 16 seats codes its history, so both runs did. The first also had coded profiles, and its figure is the worst of 270 s, whose first 45 s stayed under 0.9 too.
Sixteen real validators then shared two cores and one disk, at 40,000 transfers a second. Their shards are eight times the usual size. In three runs each, the p99 was 184, 219 and 204 ms with no keeper; 205, 405 and 236 with coding; and 281, 292 and 196 with dropping too.
So coding costs tens of milliseconds there, and the seconds on real machines are not explained.

**Not chosen.** Widening only after a second late volume, or for one beat, would send a fleet in a long outage through the whole wait again and again. Widening by the count of vouchers alone lets liars make three panels in a row fall short.

**Cost.** Liars that come and go make more volumes wait the 15 s: 37% in place of 6%. The work is no more, and claims name a volume only after 30 s.

**Tests.** `TestALateVolumeWidensOnlyTheNextFewPanels`, `TestPanelsStayAsWideAsAnOutageNeedsAndNoWider` and `TestAPanelIsAwaitedWhileTheFleetRests` fail without the fix. `TestLiarsWhoComeAndGoCostNoMoreThanCodingEveryVolume` holds before and after.
