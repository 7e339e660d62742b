# Taggers are deposited in the log, and the authority releases them

Date: 2027-01-09. Commit: 537f0ad. Status: current.

[Keys that callers cannot take](keys-that-callers-cannot-take.md) supersedes the deposit's key.

**Problem.** A key in the log is a hash of a `TxId` under a secret, the [tagger](bugs/bug-113-a-lost-key.md). If a processor lost its long-term key and
every gateway's folder, a paid message stayed `PDNG`, and another payment under its `TxId` was paid. A script showed both on real processes (bug 113).

Such a processor knows no more than a validator. So either validators can confirm a guess, or someone else holds a secret for it.

| Option | Verdict |
|---|---|
| Refuse every `TxId` after such a loss | Nothing is paid twice, and the processor can never send one again |
| One tagger for life, with a recovery key in the roster and a kind of entry for each direction | It needs rules of the log. And a stolen key file would confirm guesses for ever, where a rotation now ends that |
| Derive the tagger from a secret that is shared with the authority, and log nothing | Derived keys would change, and those that are logged would stay unprotected |
| Payees give back what they can read | Every payee must take part, and none has seen a rejected payment |
| A deposit as a notice to the authority | Every user of ISO 20022 would get an event that it did not cause, and the authority would need its whole history |
| A deposit as an `attest`, and a release as a notice | Chosen |

**Choice.** Before a gateway logs a message, it submits each of its taggers, wrapped under the secret that its memo key shares with the authority's.
The 48 bytes fit an `attest`'s reference, under a key that anyone can derive, so a gateway with an empty folder finds out that there is something to wait for.
After an amendment, the authority's gateway computes the shared secrets from public keys, and sends them to the new memo key. It reads no deposit and keeps no state.
Until then a message that needs a tagger gets 503. No rule of the log and no derived key changes.

The secret names the processor. Otherwise one could rotate to another's public memo key, have its own key replaced, and be sent the other's secret.

**Cost.** One entry for each pair of a processor's and the authority's memo keys, and one notice for each of the authority's keys after an amendment.
The authority can confirm a guess of a `TxId`, or of a whole memo, of a processor that sends ISO 20022. For that reason a gateway that only serves JSON deposits nothing.
Its retry of a memo then stays `pending` after such a loss, and a lookup gives the result.
A release comes only when the amendment is in the roster, which is up to an epoch later, and not while the processor is suspended.

**Wrong guesses.** A `claim` was to carry the deposit, but has no reference. The marks and the folder `taggers` were to go. The folder spares the wait for the authority, and marks
are all that is left for a key that 537f0ad lost, so both stay.

**Limits.**

- A key that was lost before any gateway of this release had logged a message with it at hand has no deposit. Nothing shows whether it named anything, so messages are taken as before.
- The deposit is submitted just before the first message, and is not awaited, so that a stall holds up no request. The two could be in different bundles, and the gateway lost between their seals.
- Whoever can log for the processor can take a deposit's key first, and validators can lose its block. The tagger then never comes back.
- If the authority has lost its own key of that time, no release comes. `--forget-lost-identifiers` then ends the wait. The authority's own messages have no deposit.

**Tests.** `TestIdentifiersOutliveAKeyThatIsLostWithEveryFolder` replaces the script of bug 113. It adds rotations on both sides, a second loss with a suspension, and a horizon.
`TestAWrappedTaggerOpensOnlyForItsTwoPartiesAndItsContext` fixes the bytes.
`TestOlderMessagesGetTheirStatusesAfterAKeyIsReplaced` and `TestALoggedKeyConfirmsNoGuessOfATxId` have the same checks as before, but now stop the authority's gateway and give that flag, which is the only way to be without a tagger.
`test/check` no longer excuses `PDNG` for a used `TxId`, and waits for the release. Its judge and the black-box judge know deposits and releases.
