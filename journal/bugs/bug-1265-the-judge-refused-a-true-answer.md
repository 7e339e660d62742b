# 1265: the independent check refused a true answer after a key was replaced

Date: 2027-01-10. Commit: f5e8dba1. Status: current.

**Found by** CI, with seed 291268952227 of `test/check`.

**How it showed.** A gateway whose key had been replaced was asked again about an earlier payment. It said that the payee had refused it, and that it could not read the reasons. The rule `instant` failed.

**Cause.** The judge knew only the words for a payment's own memo that cannot be read, and not those for its answer's.

**Fix.** It takes those words too, only if the log shows that refusal, and the payee began to give its reasons before the key was replaced. A model that checked the change asked for the second condition.
That was still too loose, so the pacs.002 must also have reached a gateway that did not turn it down, and the logged refusal must not be one that was sent in JSON.

**Test.** `TestOnlyReasonsToAFormerKeyMayBeUnread`. The record of that run now passes the judge.

**Cost.** None to the product. The judge takes one more answer, under the conditions above.
