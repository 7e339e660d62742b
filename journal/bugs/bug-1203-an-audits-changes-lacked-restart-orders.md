# 1203: an audit's changes lacked what a restart order put in force

Date: 2027-01-10. Commit: 127d855b. Status: current.

**Found by** a model that tested restart orders, as a lead. An order puts in force its own changes, and the amendments that only the lost blocks had. `audit --changes` had none of those, so a suspension or a new key could be missing from it. The guide said only that an order is in no CSV.

**Cause.** Rows were made of entries, and no entry enacts an order.

**Fix.** An order of protocol 7 has rows of the kind `restart`.

**Test.** `TestChangesShowWhatARestartOrderPutsInForce` fails without it. It also resumes an audit on either side of the order.

**Cost.** Such a row has no processor.

**What remains.** An order of protocol 6 still has no rows. 5151f1b8 may have exported the log around one, and an export that it began must go on to equal a fresh one.
`TestChangesShowWhatAnOrderOfProtocol6PutsInForce` is expected to fail.
