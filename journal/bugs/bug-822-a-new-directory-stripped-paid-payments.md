# 822: a new directory took the customers out of paid payments

Date: 2027-01-10. Commit: 5151f1b8. Status: current.

**Found by** a model that tested ISO 20022 on real processes. A bank's row moved to another account. Payments that it had accepted before then came without their customer's IBAN, in deliveries and in closed statements.

**Cause.** `misdirected` judged a payment of any age by the present directory. See also [808](bug-808-a-logged-transaction-was-judged-afresh.md).

**Fix.** A hold whose acceptance has the key of a pacs.002 was judged when that was taken, and is never judged again. The JSON API refuses that key, or a token could pass a misdirected hold off as sound.
Any other paid payment keeps its customer while its account is declared, wherever the directory has its bank now. Deliveries, recalls and statements share this rule.

**What is left.** The log does not say how a hold was judged that was accepted in JSON. It loses its customer once its account is declared neither by the directory nor by `--settlement-account`.

**Test.** `TestASettledMessageKeepsItsStatusAndItsDelivery`, and `TestAHoldThatWasAnsweredKeepsItsCustomerOnceItsAccountIsNoLongerDeclared`.
`TestKeysThatACallerHasTakenBlockNoReturnAndNoAnswer` now logs its early acceptances through a Go client, since the JSON API refuses them. The log has the same entries.

**Cost.** Only a payment that the present directory finds misdirected costs more: one search for its end. An acceptance in JSON costs one hash more.
