# 122: at half of a leader's uplink, a backlog does not drain (open)

Date: 2027-01-09. Commit: c88b187. Status: current.

[A later entry](../what-a-writer-waits-for.md) has the real writer under credit.

**How it shows.** See [H2u](bug-h2u-a-leaders-uplink.md). This is a further attempt, in the simulator at 4 × 7.

**Cause.** Few slots are fenced, so a leader's room seldom shrinks. A backlog fills it, the seal then takes over a second, and writers miss the next slots. Links are full and idle in turn.
Late batches also bring spare copies from neighbours. The test's sender adds a cause of its own: it ignores bookings, and its waits grow while the links are half empty.

The figures are seconds, 20 s after a cut of 2 s, for four seeds. The limit is 1.

| Tried | The test's sender: the oldest bundle's wait | The real writer: its backlog |
|---|---|---|
| Nothing | 8 to 21 | 2.6 to 5.0 |
| Votes overtake batches, as on real connections | | 3.3 to 6.2 |
| No spare copy of a large batch for a second | 12 to 22 | 2.7 to 4.8 |
| A fixed room of 400 KiB | 8 to 12 | 0.9 to 1.5 |
| The room shrinks if a certificate takes 100 ms more than the least | 7 to 12 | 0.9 to 1.6 |
| The same with 50 ms | 14 to 17 | 4.7 to 5.8 |

Two later rules went by whether the leader's last large batch was certified yet. Their code was not kept.

| Tried | The test's seed | Four seeds |
|---|---|---|
| Nothing | 12.0 | 12 to 20 |
| The next batch is cut to 320 KiB | 11.8 | |
| After two rounds, bookings get half of that batch's size | 3.8 | 4 to 20 |
| Both | 12.8 | |

**Why it is open.** No rule meets the limit. A leader also cannot tell a slow link from busy processors, where smaller batches do harm. None was kept.

**Test.** The case of a half in `TestALoadFlowsOnANarrowerUplink` is expected to fail.
