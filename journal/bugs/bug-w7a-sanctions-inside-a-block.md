# W7a: `audit --until` reported the suspensions and embargoes of a later position

Date: 2027-01-06. Commit: d7805bf. Status: current.

**How it showed.** An independent tester of the operator's tools logged five embargoes in one request, and audited up to the first. The report said five.
An audit up to a payment that posted just before its payee was suspended called that payee suspended.

**Cause.** The state executes whole blocks. Balances were taken back to the position, but these two fields were read from the state.

**Fix.** The audit keeps the books from before the last block, and goes forward through that block's posted embargoes, lifts and amendments, as far as the position.
Going back would not do: a posted embargo does not say whether the account had one already.

**Other places,** by reading every field of the report and every export. The totals, the repeats, the net positions, `--history` and `--entries` count entry by entry, and stop at the position.
`--balances` and `outstanding` are taken back, with the accounts that were opened later; a processor that joins has no accounts. `height`, `epoch`, `log_hash` and `--raw`
are of the block that holds the position, as the guide says. Saved progress is from before that block.

**Test.** `TestSuspensionsAndEmbargoesAreThoseOfTheReportsPosition` stops at every position of four blocks, afresh and resumed, with entries that are refused or change nothing.

**Cost.** None.

**Tried by another.** On real processes, three clients logged random embargoes and lifts, some repeated and some of unknown accounts, while four amendments suspended and reinstated
processors. Audits up to 42 positions, among them those around each amendment, were compared with a model built from the clients' answers. The same audits were then resumed from
saved progress, against one validator after a blackout. All 84 reports agreed with the model.

Later, `--until` was tried at 24 positions before, at and after five amendments: a suspension, its end, a new processor, a replaced key and a validator's removal. Each was audited from the fleet,
from one validator, with `--state` and from a file. All 96 reports had the true position, count of payments, suspensions and payee's balance, and agreed on the log hash.
