# W4p: a message that is sent again after a lost key stays pending (open)

Date: 2027-01-05. Commit: 0305e46. Status: current.

**How it shows.** A processor's key is replaced by an amendment. It sends an older pacs.008 or pacs.004 again, and gets `PDNG NARR` for ever, although the first had a final status.

**Cause.** This came with [the fix of W4](bug-w4-iso-20022.md). Names and texts are in a memo that the new key cannot read, so the gateway cannot tell the same transaction from another with its identifier.
The old answer was `ACSC`, which may be false. That was worse, so the fix stays.

**Why it is open.** A digest that needs no key would tell them apart, but would let validators confirm guesses at names. That was not built.

**Test.** The part "an unreadable memo" of `TestInstantPayments`, whose "a final status" is expected to fail.
