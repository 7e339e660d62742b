# Every element of a message is obeyed, carried or refused

Date: 2027-01-08. Commit: c7b185c. Status: current.

**The problem.** The reader took the elements that it knew, and passed over the rest. On real processes, a payment that had expired an hour before was paid. A time without a zone was taken for UTC.
Charges, a birth date, regulatory data and a creditor's alias vanished under `ACSC`. Meanwhile valid messages were refused: two groups in a pacs.002, a date with a zone, `ACWC`, the longer addresses of version 12.

**Options.**

| Option | Why, or why not |
|---|---|
| Add the missing elements to the list | The next one vanishes too. Version 13 moved `AccptncDtTm` into `AddtlDtTm`, where nobody had noticed that it was ignored |
| Carry the sender's XML as it is | A lying sender could have any document delivered, every payee would have to read every version, and a new limit would be carried and not obeyed |
| Put what version 08 cannot hold in `SplmtryData` | No bank's screening looks there |
| **One table of all that is taken. Refuse the rest, and carry whatever is not listed as obeyed** | Chosen. An omission from the table is a refusal by name |

The table is `iso20022/schema.txt`. It checks a message when it is read, a memo when it arrives, and each pacs message before it is written, and it gives the order of elements. A message is delivered in the first version that holds it,
so a payee sees a later one only where something would otherwise be lost.

**The memo.** Processors upgrade one by one. A new version of the memo would have shown an older gateway no names at all, under `ACSC`. That gateway ignores what follows the elements that it knows, so those stay as
they were, and whatever they do not hold whole comes after them. It names elements by two bytes of a checksum, so the table can change, and it refers to texts of the first part. No format of the ledger changes.

**Across the upgrade.** Keys and digests are as before. But a transaction that was paid may now have a fault, and `RJCT` would be false. So a faulty transaction whose key is sound is looked up before it is rejected.
That makes a rejection wait for one seal. A fault of a header still refuses the message, and gives no status.

**Written messages.** `NOOR` is not among the reasons of a status, and `AG09` replaces it. A camt.053 has only booked entries, which undoes most of [W11a](bugs/bug-w11a-open-holds-in-a-camt.md) and its search for older holds.

**What went wrong.** The first table refused `NbOfTxs` in a pacs.002, as the standard does. The project's own clients send it, so it is now checked against the report. A faulty return was at first submitted without its details; a test on real processes caught that.

**Tests.** `TestEveryElementOfThePublishedSchemasArrivesOrIsRefusedByName` tries some 6,500 elements of transactions, one at a time, and has xmllint check what is written. `TestWhatNobodyThoughtOfIsRefusedByName`
puts an unknown element, attribute and text in every place of 15 samples. `TestEarlierMemosAreReadAndKnowTheirTransactions` has memos of c7b185c.

**Not shown.** Only the schemas of pacs.008.001.09, pacs.004.001.10 and pacs.002.001.11 were at hand. What the table says of other versions has been held against no schema.
Rules between carried elements, such as that a rate needs an instructed amount, are left to the two banks.
