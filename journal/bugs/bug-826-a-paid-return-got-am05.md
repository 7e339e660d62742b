# 826: a paid return got AM05

Date: 2027-01-10. Commit: 5151f1b8. Status: current.

**Found by** a model that tested ISO 20022 on real processes, in two ways: a copy had space around a customer's IBAN that it quoted, or the return carried nothing and had space before its amount.

**Cause.** The first copy fitted no payment, so it had no accounts to compare with the log. For the second, `Encode` left out the zero that ends the core, so the memo was read one byte late.

**Fix.** As in [808](bug-808-a-logged-transaction-was-judged-afresh.md): quoted accounts are compared without space, a misfit no longer hides the payment, and the memo's tag recognises a copy, which also serves the memos that are logged. `Encode` now writes the zero, so gateways of 5151f1b8 read new memos rightly.

**Test.** `TestASettledMessageKeepsItsStatusAndItsDelivery`.

**Cost.** None.
