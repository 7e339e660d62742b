# 808: a paid row got RJCT for space around its IBAN

Date: 2027-01-10. Commit: 5151f1b8. Status: current.

**Found by** a model that tested ISO 20022 on real processes. A row of a pain.001 without identifiers was paid. Its copy, with space before the creditor's IBAN, got `RJCT` `FF01` and the advice to use a new identifier, which paid it twice.

**Cause.** Such a row's key is made of its creditor's account. The key without space was made of `1:1` for a bare IBAN, and of the IBAN's text for a padded one. The debtor's account and BIC had the same fault.
It is one case of a kind: the gateway judged a logged transaction afresh, by today's white space, directory and keys, before it asked the log.

**Fix.** The log's answer comes first, and each step before it is one that all copies pass alike.

- Every comparison of an account uses `bareAccount`. The key as it was sent is unchanged. The key that 5151f1b8 logs for such a padded row must be free, so what that release has rejected stays rejected.
- A memo's tag, which covers `Transaction.Identity`, now says first whether an entry is a copy, under any key. `Repeats` is left for memos that have no tag.
- What a return or a recall quotes can give it a fault, but no longer keeps it from being compared with the log. The wildcard for an unknown payment is gone.
- If a transaction's first key is another's, its other keys are tried too.

**What the new test found.** `NOTPROVIDED` with space around it gives all rows of a file one key as sent, so the second row of a paid file got `FF01`. Only equal keys without space now make two rows alike.

**What else was weighed.** Trimming the whole tree once would delete most of this. But logged keys and digests are made of the texts as they were sent, and gateways of 5151f1b8 serve beside these, so both spellings must stay.

**Test.** `TestASettledMessageKeepsItsStatusAndItsDelivery` draws payments, files, answers, returns and recalls from a seed. It sends each again with other white space, at another gateway, under another directory,
after a rotation, and after both keys are replaced, with and without the former ones.

**Cost.** A copy costs one more keyed hash. On a busy machine, `BenchmarkPayer` took 5.1 to 5.5 ms, and 5.0 to 6.5 ms before.
