# W4q: an answer that repeats a lost memo stays pending (open)

Date: 2027-01-05. Commit: f94e435. Status: current.

**How it shows.** A payee's key is replaced by an amendment. Its pacs.002 for an older payment, or a pacs.004 that is not logged yet, repeats something from that payment's memo, such as `OrgnlTxId`.
It gets `PDNG NARR`, even if the same answer had a final status before. Without that element it gets the payment's status, and the reason says so.

**Cause.** The gateway cannot tell whether the element is that payment's or another's. To pass over it would bring back [W4](bug-w4-iso-20022.md).

**Why it is open.** A fingerprint of each element would let validators search for customers' accounts one by one. One of the whole answer, as in [W4p](bug-w4p-pending-after-a-lost-key.md),
would lengthen every acceptance, and would serve only the answer that ended the hold. Neither was built.

**Test.** The part "an answer that repeats the memo" of `TestMessagesKeepTheirStatusesAfterKeysAreReplaced` is expected to fail.
