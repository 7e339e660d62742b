# 882: one payer's large file made others' instant payments time out

Date: 2027-01-10. Commit: 5151f1b8. Status: current.

**Found by** a model that tested the system at its limits.

**How it showed.** One processor paid another five million transfers in 12 s. The payee fetched by cursor, and took a second over each page of 1,000.
Of a third processor's 12 instant payments, six got `AB05`, and four more took 10 to 19 s. That was so in 3 runs of 3. With a backlog of 120,000, all waited under 1 s.
The guide promises that with a cursor "one payer's backlog does not delay another's".

**Cause.** A payer gets a turn only once `place` has come to its message (`internal/service/gateway/messages/turns.go`). Each fetch calls that once, and it reads at most `searchBudget` events.
So each 131,072 events ahead of a message cost a whole page of the payee's time.

A payer that had a queue was no better off: the search for its next message had the same budget, three times for each page.

**Fix.** Both searches go on to the end of the history, for up to a second each. A search passes events about ten times as fast as any quota admits them, so a fetcher that has reached the end stays there, however long it takes over a page.

**Not chosen.** An index by payer would make every history larger and every event dearer to store, and old folders would need the search all the same.

**Effect.** With the finder's script on three cores, all 12 payments were paid, within 1.1 s.

**Test.** `TestAPayersLargeFileCostsAnotherAtMostAPage` and `TestAMessageIsInOneOfTheNextTwoPagesWhateverOthersHaveSent`, which draws its files, fail without it. `TestAPageComesInTimeHoweverFarACursorIsBehind` bounds the search.

**Cost.** A cursor that is many millions of events behind takes up to 2 s for each of its first pages, until it has seen the end. It reads no more in all than it did.
