# 419: `pay` still sent holds faster than their payee answered

Date: 2027-01-09. Commit: 2e56cfb. Status: current.

**Found by** a model that tested the clients.

**How it showed.** A third of the sound rows lapsed: after rows from a frozen account, and in a corrected file whose first and last rows were old.

**Cause.** The ledger's own rejections counted as a quick payee's answers, or as a payee that is away. And rows between two old ones were taken to be old.

**Fix.** A rejection that may be the ledger's teaches nothing. Old rows are found by a request that pays nothing, with `only_logged`, and all others are paced. Sending old rows one by one would also be safe, but a repeat of a large file would take a request for each row. A pacs.028 cannot name a row that has no UETR or `TxId`.

**Tests.** `TestHoldsThatTheLedgerRejectsSayNothingOfThePayeesPace` and `TestNewHoldsBetweenOldOnesGoAtTheirPayeesPace`. Both were seen to fail without the fix.

**Cost.** Routed rows go one at a time until their payee has answered one, so a file with no cover fails slowly. A gateway of e0575b3 ignores `only_logged`, so corrected rows can still lapse there.
