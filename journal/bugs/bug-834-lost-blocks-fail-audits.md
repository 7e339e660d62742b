# 834: what a restart order gave up failed audits, and was exported

Date: 2027-01-10. Commit: 5151f1b8. Status: current.

**Found by** two models, which tested one faulty member and other testers' leads.

**How it showed.** After an order, one liar or old disk served the lost blocks. An audit with the order in its anchor ended with `two different logs are sealed`. One with only genesis exported the lost payment as `posted`, and then blamed an honest validator.
An old disk with an amendment that the order did not follow failed every audit that lacked the order.

**Cause.** The audit knew of orders only through its anchor, and took a lost header for a second log. It never asked the roster that its own survey had proved. It also let the longest history of amendments lead, which a lost one can be.

**Fix.** `internal/service/audit/orders.go` has one rule for each step.

- A head that another proved head's roster has given up does not count. If their amendments part ways, that holds only while no more of its own fleet show it than may lie. Otherwise retired keys could forge an order against the true log, so that stays an error.
- No source hands over a header that the anchor or the leading roster has given up. The network's source turns to another validator. A file or a named validator ends the audit with the order's position.
- A liar could still be alone in answering, or serve a follower between two surveys. So a block that is over 5 s old is read only after a survey that more than f have answered under the leading roster's last order.
- An audit that had read lost blocks before the order says so, and blames nobody.

**What remains.** `--validator`, and an `--until` that has been reached, take the word of whoever answers, since after a disaster that may be one validator. If that one has missed an order which the anchor lacks too, its answers are exactly those of a true survivor.

No fix can mend that. A validator is cut off at height H, and the rest are destroyed. In one run the operators wait for an export of its blocks, as the guide tells them to. In another they have made an order without it, on machines that the auditor does not reach.
An order needs no word from that validator or that auditor, so both hold and hear the same in both runs. The first must export up to H, or payments that have receipts are lost. So the second does too.

**Tests.** `TestWhatAnOrderGaveUpNeitherStopsNorMisleadsAnAudit` draws the lost blocks and amendments, the liars, the honest validators' silence, the anchor and the kind of audit. It failed without the fix, and so did `TestAFollowerGoesOnAfterAnOrderOrNamesIt` and `TestAnAuditOfAnOldDiskOrItsExportStopsAtTheOrder`.

**Cost.** A follower that reaches no more than f validators reads only while their log moves. One whose clock is over 5 s wrong makes a survey every 5 s. Each block takes two more short locks.

**Expected to fail.** `TestAnAuditOfOneOldDiskExportsNothingThatAnOrderGaveUp` shows an audit of one such validator that exports lost payments.
