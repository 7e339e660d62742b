# W4p: a message that was sent again after a lost key stayed pending

Date: 2027-01-05. Commit: f94e435. Status: current.

**How it showed.** A processor's key was replaced by an amendment. It sent an older pacs.008 or pacs.004 again, and got `PDNG NARR` for ever, although the first had a final status.

**Cause.** This came with [the fix of W4](bug-w4-iso-20022.md). The digest that tells the same transaction from another with its identifier was inside a memo that the new key cannot read.

**Fix.** A memo ends with a fingerprint in clear: a hash of that digest, the network, the sender and the entry's key. The same transaction gets its first status, and any other `AM05`.
A return that repeats something from its payment's unreadable memo gets those answers too, if its own key is logged. What is left is [W4q](bug-w4q-an-answer-after-a-lost-key.md).

**Why in clear.** A gateway with a new key and an empty folder knows nothing that a validator does not. So any test by which it knows a transaction again lets a validator test a guess.
To keep digests or former keys in the folder would fail with an empty one, and to ask for the old key fails when that is lost.

**Tests.** `TestMessagesKeepTheirStatusesAfterKeysAreReplaced` replaces both parties' keys and folders on real processes, and fails without the fix. So does the part "an unreadable memo" of `TestInstantPayments`.
The judge of `test/check` no longer excuses `PDNG NARR`. The black-box scenario `iso-scheme` was run again.

**Cost.** Some privacy: whoever reads the log can confirm a guess of all of a transaction's elements at once. One random element rules that out, as [the guide](../docs/iso20022.md#what-the-other-party-reads-and-validators-do-not) says.
Memos are 16 bytes longer, and those without a fingerprint cannot be read. No release has written any.
