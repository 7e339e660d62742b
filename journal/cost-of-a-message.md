# What a single pacs.008 costs its payee

Date: 2027-01-08. Commit: c7b185c. Status: current.

**The aim** was five times c7b185c's 950 payments a second on a core of the payee's gateway. It is missed.

**Method.** 2,000 connections each sent single payments for 8 s, and the payee fetched and accepted each. Four validators, two gateways and the load shared three cores of a busy machine. Each run had a new network, and the three programs alternated.
The figure is payments that ended `ACSC` for each second of the payee's gateway's CPU.

| Program | Runs |
|---|---|
| c7b185c | 839, 968, 839 |
| Before this change | 955, 854, 885 |
| After it | 1,172, 1,182, 1,234 |

**The change.** Following a path no longer formats a name for each element on the way. A tree that is already in order is not copied, and a delivery first reads 2 events, not 16.
`BenchmarkPayee`, which has only the XML and the memo, went from 249 to 135 µs, and from 1,184 to 594 allocations.

**Why not more.** The profile is flat. Before the change, 41% of the CPU was outside the handlers: sockets, `net/http`, the collector, and verifying blocks. So handlers that cost nothing would give about 2.5 times, and somewhat more as the collector's work fell.
Five times needs fewer requests: several payments in one delivery, as one pacs.002 can already answer 1,000. That was not built.
