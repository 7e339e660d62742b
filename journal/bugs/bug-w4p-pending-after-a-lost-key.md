# W4p: a message that is sent again after a lost key stays pending (a limit)

Date: 2027-01-06. Commit: 1704130. Status: current.

**How it showed.** A processor's key is replaced by an amendment. It sends an older pacs.008 or pacs.004 again, and gets `PDNG NARR` for ever, although the first had a final status.
So does an answer or a return that repeats something from an older memo, such as `OrgnlTxId`.
Who first found it was not recorded; the independent check of the promises later showed it too.

**Cause.** This came with [the fix of W4](bug-w4-iso-20022.md). Names and texts are in a memo that the new key cannot read, so the gateway cannot tell the same transaction from another with its identifier.
The old answer was `ACSC`, which may be false. That was worse, so the fix stays.

**A fix that was undone.** Each memo ended with a hash of the whole transaction, in clear. That gave the final statuses.

**Tried by another.** The hash broke the promise that validators and auditors cannot read a memo. A guess had to be right in every element, but few elements are secret. The log has the UETR, the `EndToEndId`,
the amount and the ledger's accounts. The hold's end gives `AccptncDtTm` away, and a bank's layout is known to all whom it has paid. What is left can be tried offline, for ever, since the log keeps every memo.
With the guide's own example and the rest known, the debtor's name was found among 100,000 candidates in 40 s, on one busy core and without any key. A leak is worse than a `PDNG`.

**What is mended.** Neither part puts anything new in the log.

- A stolen key is not gone, and a lost one may have a backup. The gateway takes such files with `--former-key-file`, and reads memos with them too, so every older message gets its first answer.
  They sign and encrypt nothing. Their thief gains nothing: a memo counts only in its sender's own entry, and the log takes none under a replaced key.
- Without the key, the doubt matters only if the logged transaction was paid, or still may be. If it was rejected, refused or has lapsed, the same one is `RJCT`, and so is any other, since the identifier is spent.
  The gateway now says `RJCT`, with `NARR` since it cannot know which reason is the true one.

**Why the rest has no fix.** That is a transaction that was paid, when no copy of the key is left. Take two logs that differ only in the name inside one memo, and send the first name again. The true answer is `ACSC` in one and `AM05` in the other.
A gateway with a new key and an empty folder has only the log, the message and a key that was made later, and a validator can have the like of all three. So if the gateway can tell the two logs apart, a validator can test a guess of the name.
If it cannot, either final status is wrong in one of them. The same goes for an `OrgnlTxId`. It takes a secret from before the loss, and these were weighed:

| The secret | Why not |
|---|---|
| A second key, only for digests | It is lost as the first is, and a backup of the first does as well |
| The memo key, saved in the data folder | The folder may be lost or copied, and each copy would then read every name. A key in an HSM would leave a secret on disk |
| Digests, saved in the data folder | They cannot be checked against the log, so a doctored folder could give a false `ACSC` |
| The payee's: it hands the pair's shared secret to the new key | Operators choose that key, so enough of them could read all of a processor's past. It also needs every payee's help, and does nothing for payments within one processor |
| None, but a shorter hash in clear | It still narrows the guesses, and sometimes gives a false `ACSC` |

**Tests.** `TestOlderMessagesGetTheirStatusesAfterAKeyIsReplaced`, on real processes, with the former key and without. It fails without either part. The rest is the part "an unreadable memo" of `TestInstantPayments`,
which requires the answer to name `--former-key-file`, and to say that sending again will not help. `TestAMemoConfirmsNoGuessOfItsDetails` fails with the hash.

**Cost.** One flag, and a file that must be kept secret. A memo that no key reads is tried once more for each former key.

**Tried by another.** On real processes, some 1,280 payments and returns, rivals among them, were sent again after each of three amendments, each of which followed a `rotate-key`. One processor's key was replaced twice.
With copies from before the rotations as former keys, every status, code and position was the first. Without them, none that was paid got `RJCT`, and none that was not got `ACSC`. A hold that is open across the amendment was not tried.
