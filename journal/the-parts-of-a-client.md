# The client is split by job, and is called as before

Date: 2027-01-10. Commit: 2a6d844. Status: current.

**Problem.** `client.Client` had grown to 139 methods on one struct, and any of them could touch any field. Programs that follow the documents call them on the client, and must go on working.

| Option | Verdict |
|---|---|
| Parts behind accessors, such as `c.Receipts().At` | Breaks every program, or keeps 64 forwarding methods as debt |
| Packages of their own | They share the loop and its types, which would all become public |
| **Parts that the client embeds** | Chosen. Go promotes their methods, so no call changes |

The client keeps about 40 methods, for submitting and for finding by key. `Orders`, `Reader`, `Archive`, `Judge`, `Keyring` and `Fleet` each own their state, around a session that has the loop and the progress.
No part can reach the client, and only `Judge` and `Keyring` name another. A program that named all 64 public methods of 537f0ad compiled unchanged.

**Left.** The keyring's list of changes is guarded by the session's lock, since the loop publishes it together with the progress. The archive notes pruned payments in the judge's table.
