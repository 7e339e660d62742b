# What the fixes since e0575b3 cost a healthy fleet

Date: 2027-01-09. Commit: d8b856b. Status: current.

Each commit ran `tidewater bench --rate 20000 --duration 20s --audit` three times, in turn, on an otherwise idle machine of 32 cores. That is 4 × 7, under each commit's latest protocol.

| Commit | p99, in ms | CPU, in seconds |
|---|---|---|
| e0575b3 | 111, 104, 107 | 142, 134, 127 |
| d8b856b | 105, 105, 103 | 140, 135, 133 |

No cost shows, and no answer was missing or wrong. This leaves out gateways, faults, changes of epoch and larger fleets.

Commit 7265211 was compared in the same way. Each run was followed by `tidewater bench --via http --rate 2000 --duration 15s`, since gateways now sync their last seal.

| Commit | p99 through the library | p99 through gateways | Longest gap through gateways | CPU of both, in seconds | Wall time of both |
|---|---|---|---|---|---|
| e0575b3 | 106, 111, 111 | 105, 109, 106 | 110, 118, 127 | 242, 259, 248 | 42, 42, 42 |
| 7265211 | 107, 109, 101 | 105, 110, 114 | 147, 113, 198 | 245, 261, 225 | 44, 47, 47 |

Waits and CPU overlap. The 2 to 5 s more of wall time lie outside the load, and were not traced.
