# 884: a large quota of frozen accounts let one processor make everyone wait

Date: 2027-01-10. Commit: 5151f1b8. Status: current.

**How it showed.** A model that tested the system's limits raised one processor's `frozen_accounts` to 262,144, froze that many, and then froze and unfroze one of them again and again.
Another processor's waits rose from 0.1 s to between 6 and 15 s, and sound leaders were replaced. Unfreezing them all once cost others 1.4 s. With the usual 4,096, the same flood delayed nobody.

**Cause.** `enlist` inserted into and deleted from a sorted array, so one entry moved up to 1 MiB on every validator's loop. Embargoes used it too.
Validators then executed about 35,000 a second. The entry counts as 64 bytes of work, so the quota admits 290,000.

**Fix.** An entry only notes its change, and a list is made anew once, when the draft is marked or finished (`ledger/lists.go`). No outcome and no stored byte changes.
A count of each kind of entry, with every list full, found three more of the kind:

| Entry | It did | Now |
|---|---|---|
| A freeze, an embargo or a closure | Added up the lists of all books, of which there can be 1,025 | They are added up once between two marks |
| A permit, or a chain that uses one | Allocated 3 KiB, once or twice | A draft copies the list once, and changes it in place |
| A revocation beyond the list's room | Read 1,024 users to find that out | That is found out once in a bundle |

**Not chosen.** A list in pages would spare the copy at each mark. It would change a public type, and equal lists could then differ in memory.

**Effect.** With the finder's script on three cores, validators executed 287,000 a second, which is all that the quota admits. The other processor waited for at most 0.2 s.

**Test.** `TestNoFloodRunsMoreStatementsThanItsQuotaCounts` counts the statements that 17 floods run, by Go's coverage, and allows twice a plain transfer's for each byte of work. `TestNoFloodTakesMoreMemoryThanItsQuotaCounts` counts what they allocate.
`TestUnfreezingCostsNoMoreUnderTheLargestQuota` keeps its limit of 16 KiB, and now counts the moves of a whole bundle, since the function that it called is gone. All three fail without the fix.
`TestListsAndPermitsAreTheSameWhereverADraftIsMarked` draws marks and rewinds, and `TestEveryKindOfEntryHasAFlood` notices a new kind.

**Cost.** Under the usual quota a freeze takes 0.5 µs, where it took 0.3 to 0.4, and a chain that fails about a tenth longer. Plain transfers take what they did. A list that has changed is still copied once for each mark, which is 1 MiB under the largest quota. Lapses have no flood in these tests, since no bundle has them.
