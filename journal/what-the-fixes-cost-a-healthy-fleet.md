# What the fixes since e0575b3 cost a healthy fleet

Date: 2027-01-09. Commit: d8b856b. Status: current.

Each commit ran `tidewater bench --rate 20000 --duration 20s --audit` three times, in turn, on an otherwise idle machine of 32 cores. That is 4 × 7, under each commit's latest protocol.

| Commit | p99, in ms | CPU, in seconds |
|---|---|---|
| e0575b3 | 111, 104, 107 | 142, 134, 127 |
| d8b856b | 105, 105, 103 | 140, 135, 133 |

No cost shows, and no answer was missing or wrong. This leaves out gateways, faults, changes of epoch and larger fleets.
