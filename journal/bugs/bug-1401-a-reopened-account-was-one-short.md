# 1401: the console gave a reopened account's balance as one too little

Date: 2027-01-10. Commit: afa3d460. Status: current.

**Found by** a model that tested the operators' tools. No release had it.

**How it showed.** After a restart order, a lost account was reopened and paid 250. The console verified 249. Before that payment, it said that the account had not been opened.

**Cause.** The console took an account to exist from the entry that opened it, and began at -1 to mean none. The accounts that [an order leaves out](bug-806-an-order-gave-an-account-away.md) have no such entry.

**Fix.** It goes by the number of accounts in the processor's sealed tip, as a gateway does (`console/balance.go`). Audits and gateways use openings only to describe those entries.

**Cost.** None.

**Test.** `TestATallyFollowsAnAccountOfAnyOrigin` draws accounts and payments, and fails without the fix.
