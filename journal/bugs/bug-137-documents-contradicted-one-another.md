# 137: the documents contradicted one another

Date: 2027-01-09. Commit: 2e56cfb. Status: current.

**Found by** a model that listed the promises.

**How it showed.** Thirteen statements had an exception on another page.

**Cause.** Each exception was added only where it was found.

**Fix.** Each pair now says one thing.

| Subject | What holds |
|---|---|
| Messages in a stall | The stronger: they are queued |
| `RJCT` | The stronger: it is final for that transaction. Only a corrected one can have its identifier |
| A revoked token under Kubernetes | The stronger: deleting the pod is part of revoking |
| Clocks | The stronger: only over a third of them can stop the log |
| Lying leaders of the seal and of a committee | The bound holds for the gateway and the Go client, which take committees in turn |
| A retry's first answer, and a used `TxId` | They hold with the former keys, or with a data folder from their time. Once both are lost, privacy rules the stronger one out: see bug 113 |
| A suspended processor's holds, old receipts, the longest hold, the cost of faults | The product was right |
| Going back to c7b185c | That program cannot be changed, so the general rule names it |
| The longest request | 45 s is its wait, and the answer can take 4 s more. The advice for proxies stays. A shorter wait is not safe: a client of e0575b3 repeats a request only if it was held for 45 s |

**Test.** None compares meanings. `go test ./docs` checks the new links.

**Cost.** None.
