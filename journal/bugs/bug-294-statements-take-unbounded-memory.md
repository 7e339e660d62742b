# One token's statements took gigabytes

Date: 2027-01-08. Commit: e0575b3. Status: current.

**Found by** a model that tested the books. 900 pages at once took 1.6 GB, and another token's payment waited 20 s.

**Cause.** Pages were made whole and side by side, and a token's share counted only requests.

**Fix.** A token has room for 20,000 lines, from when a page is begun until it is sent. That covers statements in both forms, searches, lists of accounts, low balances and net positions. A call that waits for the log holds none.

**Test.** `TestATokenHasOnlyTwoLargePagesInMemory`.

**Cost.** One token gets two of the largest pages at a time.
