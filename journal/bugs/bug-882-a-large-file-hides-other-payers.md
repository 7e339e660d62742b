# 882: one payer's large file makes others' instant payments time out (open)

Date: 2027-01-10. Commit: 5151f1b8. Status: current.

**Found by** a model that tested the system at its limits.

**How it showed.** One processor paid another five million transfers in 12 s. The payee fetched by cursor, and took a second over each page of 1,000.
Of a third processor's 12 instant payments, six got `AB05`, and four more took 10 to 19 s. That was so in 3 runs of 3. With a backlog of 120,000, all waited under 1 s.
The guide promises that with a cursor "one payer's backlog does not delay another's".

**Cause.** A payer gets a turn only once `place` has come to its message (`internal/service/gateway/messages/turns.go`). Each fetch calls that once, and it reads at most `searchBudget` events.
So each 131,072 events ahead of a message cost a whole page of the payee's time.

**Status: open.** No fix has been tried.

**The fix to try.** Let `place` go on to the end of the history, or for a fixed time, before a page is served. An index of each payer's messages would avoid the search.

**Test.** `TestAPayersLargeFileCostsAnotherAtMostAPage` is expected to fail. Behind a file of two million, 15 pages come first. `TestAPaymentOvertakesAnotherPayersFlood` passes only because it allows a page for each search.
