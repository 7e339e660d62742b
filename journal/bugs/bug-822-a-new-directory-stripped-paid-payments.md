# 822: a new directory took the customers out of paid payments

Date: 2027-01-10. Commit: 5151f1b8. Status: current.

**Found by** a model that tested ISO 20022 on real processes. A bank's row moved to another account. Payments that it had accepted before then came without their customer's IBAN, in deliveries and in closed statements.

**Cause.** `misdirected` judged a payment of any age by the present directory. See also [808](bug-808-a-logged-transaction-was-judged-afresh.md).

**Fix.** A pacs.002 accepts a customer's payment under [a key that only a gateway can make](bug-1083-a-plain-key-passed-for-a-gateways-acceptance.md). Such a hold was judged then, and is never judged again.
Any other paid payment keeps its customer while its account is declared, wherever the directory has its bank now. Deliveries, recalls and statements share this rule.

**What is left.** The log does not say how a hold was judged that was accepted in JSON, or by a gateway of 5151f1b8. It loses its customer once its account is declared neither by the directory nor by `--settlement-account`.

**Weighed later, and not built.**

| Option | Why not |
|---|---|
| The folder remembers former accounts | A gateway with a new folder would deliver other bytes than one with the same flags beside it |
| An acceptance in JSON gets a gateway's mark in its memo | Its retry at a gateway with another directory, or of 5151f1b8, would be a `conflict` |
| One entry in the log for each account that has been declared | It would vouch for the account for ever, also once that is a shop's |

**Test.** `TestASettledMessageKeepsItsStatusAndItsDelivery`, and `TestAHoldThatWasAnsweredKeepsItsCustomerOnceItsAccountIsNoLongerDeclared`.

**Cost.** Only a payment that the present directory finds misdirected costs more: one search for its end, and up to 255 keyed hashes for each tagger. Accepting a customer's payment costs one keyed hash.

**Expected to fail.** `TestAHoldThatWasAcceptedInJSONKeepsItsCustomerOnceItsAccountIsNoLongerDeclared` shows a hold that was accepted in JSON, and loses its customer.
