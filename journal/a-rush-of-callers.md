# A rush of callers pays for its own patience

Date: 2027-01-10. Commit: 2a6d844. Status: current.

**Problem.** Only 4,096 connections may wait to show a token. A gateway gave them time only in its first 10 s, and a standby gets its rush much later. A model that [tested failovers](a-gateways-bad-day-under-faults.md) lost 997 of 6,000 callers that way.

| Option | Verdict |
|---|---|
| More room | Each stranger can hold 64 KiB of headers, and a larger rush meets the new limit |
| Always wait 2 s before closing one | A stranger with 2,000 connections a second would keep the gateway from accepting anyone |
| Spare the hosts that have shown a token | Behind a proxy that is every connection |
| **Wait, out of a budget that shown tokens refill** | Chosen. It holds 2 s, gains a twentieth of the time that passes, and 2 ms for each token |

Callers thus keep the budget full for as long as the gateway takes over 500 of them a second. The budget begins at 10 s, as before.

**Measured** once each, with TLS, 13 s after a start. The gateway, four validators and the callers shared two cores.

| Callers at once | Closed before | Closed now |
|---|---|---|
| 6,000 | 1,288, in 3.1 s | None, in 4.3 s |
| 12,000 | 6,646 | None. 5,298 got 429, since one token has only half of the connections that 20,000 descriptors allow |

**Cost.** A flood of strangers can now hold up new connections for 2 s, and then for a twentieth of the time and 2 ms for each caller. Open connections are not affected.

**Tests.** `TestARushOfCallersIsSlowedAndNoneIsClosed` and `TestStrangersCanKeepAServerFromAcceptingOnlyBriefly`.
