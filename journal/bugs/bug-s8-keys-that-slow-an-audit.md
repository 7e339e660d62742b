# S8: keys that end or slow every audit

Date: 2027-01-05. Commit: 0305e46. Status: current.

**How it showed.** One repeated key ended every audit. And keys that were multiples of one number all went to one of the audit's 256 files,
whose check takes time in the square of its length.
An independent test on real processes found the first, and an independent review of money and audits the second.

**The repeated key** was mended already: the audit names the processor and the positions, exits with 1, and gives its results
(`TestRepeatedKey`, `TestOneProcessorsRepeatsAreBoundedAndHideNoOthers`).

**Cause of the rest.** The hash that dealt keys to files was public. Also, since a repeat no longer ends an audit, a processor could fill one file
by sending one key again and again, which no hash can prevent.

**Fix.** Keys are dealt by AES under a random salt, which is saved with the progress. A pass of the check now ends when its table has
enough distinct keys, and not after so many records, so repeats add no pass.

**Tests.** `TestAProcessorCannotChooseWhereItsKeysAreFiled` and `TestAFloodOfOneKeyTakesOnePass`.

**Cost.** One block of AES for each entry, which was not measured. A folder from before the salt is refused.

**Tried by another.** By reading the passes and what a resume keeps, and by the tests under the race detector. Nothing broke.
