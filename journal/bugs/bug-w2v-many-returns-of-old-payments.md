# W2v: a batch of returns of old payments got 503 for ever

Date: 2027-01-06. Commit: d7805bf. Status: current.

**How it showed.** An independent tester of the clients returned payments that were older than the gateway's horizon. A batch of 4,000 on loopback, or of 200 with 50 ms to the validators, got 503 in ten tries of ten.

**Cause.** `Returns.Check` fetched each payment's receipt in turn, and needed all of them within three quarters of the wait. It kept none, so every retry began at the first again.

**Fix.** It reads them through `Client.EntryAt`, as in [W5b](bug-w5b-ends-of-old-holds.md): side by side, and into a cache that has room for the payments of the largest request. A request whose wait runs out
when some have been read is `pending`, and its retry gets further. The tester's batches are now paid in two tries and in one.

**Test.** The case `returns` of `TestAGatewayGetsThroughManyEntriesFromBeforeItsHorizon`.

**Cost.** That of W5b. A request that is refused for one return may have had up to 32 later payments read in vain.

**Tried by another.** 3,000 returns of scattered old payments, of which another gateway had returned 500, with 200 ms to the validators and one of them frozen. Each try got further, the sixth had every answer, and no payment was returned twice.
