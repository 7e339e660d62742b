# The outbox wrote results on other payments

Date: 2027-01-08. Commit: e0575b3. Status: current.

**Found** by a model that tested the connectors. A late relay marked a mended and paid row as refused. After a database's failover, new rows that had the ids of lost ones were marked as posted, and never paid.

**Cause.** The relay matched results by `id` alone.

**Fix.** It matches the key and all the contents. It writes only where there is no result, or where the log's word replaces one that is not the log's.

**Test.** `sdk/typescript/test/guides.test.ts`: "the relay writes a late result only on the payment that it sent".

**Cost.** A larger update. Rows that an asynchronous standby never got are still lost, so the guide asks for synchronous replication.
