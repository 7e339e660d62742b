# S4b: one token shut out the others' reads by posting returns

Date: 2027-01-06. Commit: d7805bf. Status: current.

**How it showed.** An independent tester of the clients kept 6,000 connections of one token posting a return that named another processor's entry. Another token got 429 for 89 of 92 balances.

**Cause.** A token's share of the reads was charged only for requests that are not POSTs. But the check of a return takes one of the client's 4,096 reads, and a batch takes hundreds.
Messages, rotations and proofs of a balance read too.

**Fix.** A POST's context carries its token's share, and the client charges each read to that while it lasts (`client.WithReadShare`). A read beyond the share fails as one beyond the 4,096 always did.
Charging a POST for as long as it is open would have limited a token to 2,048 payments that await their payees.

**Test.** `TestOneTokensReturnsLeaveReadsForTheOthers`, on real processes.

**Cost.** One token's submissions can have 2,048 reads under way, and not 4,096. Beyond that a request gets 429, or `pending` if the gateway cannot tell whether it is logged.
The 32 receipts that a client [reads ahead](bug-w5b-ends-of-old-holds.md) are charged to nobody.

**Tried by another.** While 6,000 connections posted such returns, another token got all of its 266 balances, in three runs. But the share counts reads, and not the key's quota at the validators. After one token had asked for
receipts on 6,000 connections and had gone, another got 503 for its own receipt for 34 s more. That was so before this fix too, and is [S4c](bug-s4c-a-flood-of-receipts.md).
