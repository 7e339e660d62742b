# A test of ISO 20022's identifiers

Date: 2027-01-09. Commit: 48b753d. Status: current.

[Keys that callers cannot take](keys-that-callers-cannot-take.md) supersedes what it says of a deposit's key.

A model that had not written the code tested the one verdict of an identifier, and the taggers that outlive a key.

**Method.** Four validators, the authority's gateway, and two gateways for each of two banks ran as real processes. The payer's differed in their directories, and each bank's in their horizons.
Each identifier got a sound transaction and up to two faulty or changed ones. Each of those was sent twice at about the same time, and once more 2 to 10 s later, through random gateways.
Meanwhile gateways were paused, killed and emptied, the log was stalled, and keys were rotated, or lost with every folder. In three of six runs, 537f0ad founded the network, and each bank had a gateway of that release too, but lost no key.
At the end all was sent again, and the record was compared with an audit. That made 2,986 identifiers and 31,585 calls. The first two runs did not restart a standby after a rotation, so many of their last calls got 503.
Single trials covered a replaced and a lost key of the authority, another member's use of a deposit's key, and padded payments of e0575b3 after an upgrade and after a loss.

**What held.** Nothing was paid twice, and every `ACSC` was in the audit. No gateway of this release said `RJCT` to a transaction that got `ACSC`, or advised a new identifier for one that was paid.

**Mended.**

| Fault | Cause | Test |
|---|---|---|
| A gateway with only the new key answered messages with 503 until the next amendment | Another had deposited the old tagger after the amendment, under the new key, which no release covers. A gateway now tries its own keys too | `TestATaggerThatIsDepositedAfterItsKeyIsReplacedStopsNoGateway` |
| `only_logged=true` spent the identifiers of sound payments | It was ignored under a faulty header, if the log had another payment of the message | `TestWhatIsTurnedAwayOrComesEarlySpendsNoIdentifier` |
| A return got 500 | It was too large, and its `RtrId` was pending | `TestAReturnIsPendingWhileItsIdentifierIs` |
| An inquiry did not find a rejection | Its `AccptncDtTm` was later than the rejection | `TestNoDelayedCopyTakesEffectAfterARejection` |
| The code of a rejection by 537f0ad changed | Another transaction was then rejected under its identifier | `TestNothingIsSubmittedForWhatIsOnlyAskedAboutOrMustWait` |

**Left, and stated in the guide.**

- After a key's loss, a changed transaction with the logged one's accounts, amount and reference stays `PDNG`, though it had `AM05` before. Taking "the tagger does not recognise it" for "it is another" would end that. But any mistake there would reject a paid transaction.
- A deposit's key follows from public keys, so a token with `pay` can take it before the first message. After a loss, messages then get 503 until `--forget-lost-identifiers`. A cure needs further keys for a deposit, which changes its format.
- A `TxId` that e0575b3 logged with space around it can be used once more, trimmed and beside a new UETR.
- An inquiry does not find a rejection of 537f0ad.

A gateway of 537f0ad itself gave `RJCT` `AC01` to a pain.001 with a padded account, and later `ACSC`, once the trimmed file was paid. No later release can prevent that.

**Not tried.** Lying validators, pruned blocks, a restart order, suspensions, camt.029, and networks of c7b185c. A false release was tried only through the JSON API, which refuses a transfer of 0.
