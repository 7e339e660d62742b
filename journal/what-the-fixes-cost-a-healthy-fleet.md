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

Commit 5c9d5c7 was compared as 7265211 was. The machine's host was busy during the last two pairs, so only the first compares like with like.

| Commit | p99 through the library | p99 through gateways | CPU of both, in seconds | Wall time of both | Seconds that cores waited for the host |
|---|---|---|---|---|---|
| e0575b3 | 107, 105, 130 | 108, 284, 174 | 246, 239, 263 | 45, 42, 42 | 1, 79, 144 |
| 5c9d5c7 | 104, 389, 162 | 105, 280, 138 | 245, 287, 279 | 48, 50, 49 | 0, 419, 169 |

No answer was missing or wrong. The run through gateways took 3 to 4 s longer each time, outside the load.
