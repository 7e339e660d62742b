# S3b: a stolen key paid behind the amendment that replaced it

Date: 2027-01-06. Commit: d7805bf. Status: current.

**How it showed.** An independent tester of the core found it, with the unchanged programs and no fault. A processor was suspended, and then re-keyed and reinstated by one amendment, as the guide says.
That amendment went through a gateway with the old key. The 60 transfers behind it in the same bundle were posted, and took 6,000,000. The guarantees say that nothing is logged under a key that has been replaced.

**Cause.** A bundle is admitted once, by its label, and execution went on after the amendment had replaced the key that signed it.

**Fix.** An amendment that replaces its own submitter's key is `unauthorized`, unless it is the last entry of its bundle. `amend submit` then says to use another processor's gateway.
A thief gains nothing by that: it has spent only its own processor's quota and idempotency key, and any other processor can submit the same amendment.

We did not reject the entries behind it instead. They would still be logged, and would use up idempotency keys, under a key that had been replaced.

**Test.** `TestAThiefCannotSpendBehindTheAmendmentThatReplacesItsKey`, which fails without the fix. The tester's script, which showed it in two runs of three, shows nothing in six.

**Cost.** A rule of execution has changed. Replacing a key by amendment came with version 3 of genesis, which no release has had, so the version stays.
A busy gateway may fail to submit the amendment that replaces its own key.

**Tried by another.** A busy gateway could not replace its own key, also on a repeat. The same files were then posted through the authority's gateway, nothing was logged under the old key afterwards, and the audit passed.
