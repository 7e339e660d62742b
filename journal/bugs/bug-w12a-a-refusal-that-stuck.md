# W12a: an amendment that had been refused once was refused for good

Date: 2027-01-06. Commit: d7805bf. Status: current.

**How it showed.** An independent tester suspected it from the code. On real processes, an amendment that re-keyed a processor was `invalid` while that processor was pending.
Once it was in force, `amend submit` still said that the roster had changed. Through another processor's gateway, the same files posted.

**Cause.** The entry's key is a hash of the amendment, and a key keeps its first result. That held for `over_quota` too.

**Fix.** If the answer under that key is neither `posted` nor `pending`, the command submits once more under a fresh key, as it did [for a gateway with a horizon](bug-t5-horizon-amendments.md).
Asking first whether the refusal is an old one was rejected, since that takes a token that may read.

**Test.** `TestAnAmendmentThatWasRefusedCanBeSubmittedAgain` in `test/e2e/operators`.

**Cost.** A first refusal is logged twice, and so takes two of the processor's costly entries for the epoch. After a success under a fresh key, repeating the command says that the amendment may be logged already.

**Tried by another.** An independent tester had a re-keying refused while its processor was pending, and later submitted it three times at once. It was logged once, and the other two runs said that it might be logged already.
A suspension that was submitted again after the reinstatement, through the same gateway and another, did not apply twice. The first gateway gave its old `posted`. Nothing was found. `over_quota` was not tried.
