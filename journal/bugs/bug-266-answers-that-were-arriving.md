# 266: a replay asked for a large block again and again

Date: 2027-01-09. Commit: 2e56cfb. Status: current.

**How it showed.** A model that tested under stress found it. A validator on 15 Mbit/s had missed 28 MB. After 100 s it had received 188 MB, and did not vote.

**Cause.** A source was late after 0.24 s, whatever was arriving. The copies shared the link, nothing stopped them, and only the last four sources were heard.
Restorations, [a gateway's sources](bug-120-a-burst-on-a-narrow-link.md), its fetches and audits made the same mistake.

**Fix.** Package `inflow` is one rule for them all. While a source sends 8 KiB/s, one other is tried every 2 s. Each has a second to finish, or to be three times as quick.
Otherwise its answer is forgone, and the mesh breaks a connection on which a forgone answer goes on arriving. A true answer counts however late.
An audit asks one validator at a time, so it gives the next four times as long after an answer was cut short. A validator gives an answer up after a minute without progress, and not after a minute in all.

| Case | The link needs | Before | After |
|---|---|---|---|
| The finder's script, on real processes | 15 s | over 100 s | 25 s, and 45 MB |
| `TestAReplayKeepsUpWithANarrowLink`, at 4 Mbit/s | 16 s | over 60 s | under 33 s |
| `TestARestorationKeepsUpWithANarrowLink` | 43 s | 285 s | 64 s |
| `TestAnAuditGetsLargeBlocksThroughANarrowLink` | 18 s | it gave up | 30 s |

Those three tests fail without the fix. `TestAReplayPassesOverSourcesThatTrickle` is the other side, and `TestOnlyALongAnswerThatIsForgoneEndsItsConnection` the mesh's part. The simulator's scenario `narrow-downlinks` has storms on such links.

**Cost.** Trials take a quarter of a narrow link, and each ends with a new handshake. A source that trickles costs a replay up to 2 s, where the first cost 0.24.
Where a true answer needs over half a second of the link, a liar that sends junk at a third of an honest pace keeps its place until its frame ends. That is 80 MiB at most, once.

**Not taken.** Asking again after pauses that grow needs no broken connections. But by arithmetic, either each liar in a row costs several times the last, or the copies never finish.
