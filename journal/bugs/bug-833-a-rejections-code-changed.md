# 833: a correction of an AM04 got AM05, and a payee's AC04 became MS03

Date: 2027-01-10. Commit: 5151f1b8. Status: current.

**Found by** two models that tested ISO 20022, once each.

**How it showed.** A correction of a payment that had got `AM04` got `AM05`. And after a lost key, a payee's `AC04` became `MS03`.

**Cause.** Only a gateway's own rejection counted as one, so an entry that the ledger had rejected passed for a payment that may have been made. And a refusal whose memo could not be read passed for one without a reason.

**Fix.** Another transaction under an identifier that the ledger has rejected gets that code, and the advice to use a new one. A refusal that cannot be read gets `NARR`, with a text that says so.
A payment that has reached its payee still gives others `AM05`, since their code would otherwise change when its hold ends.

**Test.** `TestARejectionHoldsForEachOfItsIdentifiers`, and `TestASettledMessageKeepsItsStatusAndItsDelivery`.

**Cost.** None.
