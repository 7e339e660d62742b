# W4p: a message that is sent again after a lost key stays pending (open)

Date: 2027-01-05. Commit: f94e435. Status: current.

**How it shows.** A processor's key is replaced by an amendment. It sends an older pacs.008 or pacs.004 again, and gets `PDNG NARR` for ever, although the first had a final status.
So does an answer or a return that repeats something from an older memo, such as `OrgnlTxId`.
Who first found it was not recorded; the independent check of the promises later showed it too.

**Cause.** This came with [the fix of W4](bug-w4-iso-20022.md). Names and texts are in a memo that the new key cannot read, so the gateway cannot tell the same transaction from another with its identifier.
The old answer was `ACSC`, which may be false. That was worse, so the fix stays.

**A fix that was undone.** Each memo ended with a hash of the whole transaction, in clear. That gave the final statuses.

**Tried by another.** The hash broke the promise that validators and auditors cannot read a memo. A guess had to be right in every element, but few elements are secret. The log has the UETR, the `EndToEndId`,
the amount and the ledger's accounts. The hold's end gives `AccptncDtTm` away, and a bank's layout is known to all whom it has paid. What is left can be tried offline, for ever, since the log keeps every memo.
With the guide's own example and the rest known, the debtor's name was found among 100,000 candidates in 40 s, on one busy core and without any key. A leak is worse than a `PDNG`.

**Why it is open.** A gateway with a new key and an empty folder knows nothing that a validator does not. So any test by which it knows a transaction again lets a validator test a guess.
A shorter hash would still narrow the guesses, and would sometimes give a false `ACSC`. Only a secret that outlives the key would do, such as the former memo key where it was stolen and not lost. That was not built.

**Tests.** The part "an unreadable memo" of `TestInstantPayments`, whose "a final status" is expected to fail. `TestAMemoConfirmsNoGuessOfItsDetails` fails with the hash.
