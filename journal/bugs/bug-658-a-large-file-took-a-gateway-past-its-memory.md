# 658: a large file took a gateway past its memory

Date: 2027-01-09. Commit: d79a3ef. Status: current.

**Found by** a model that checked the promises. One `pay` of three million rows took a gateway to as much as 467 MB, where 400 are promised.

**Cause.** The index of keys and the history each gather records in memory, and twice as many while the last are written. Together that could be 270 MB, beside the client's recent blocks and the collector's room.

**Fix.** Both save at half the size. `--save-records` still sets another.

| Alternating runs, the whole network on two cores | Peak, MB | Seconds | The gateway's CPU, s |
|---|---|---|---|
| Before | 401, 385 | 39, 39 | 21, 19 |
| After | 332, 329, 321 | 35, 43, 36 | 19, 23, 19 |

**Tests.** `TestUnsavedKeysTakeAQuarterOfAGatewaysMemory` and `TestUnsavedEventsTakeAFifthOfAGatewaysMemory` fail without the fix.

**Cost.** A history has twice as many files, and a key is merged up to once more.
