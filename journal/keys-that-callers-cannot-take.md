# A caller could take the key of a gateway's own entry

Date: 2027-01-09. Commit: e57f5f5. Status: current.

**Problem.** A [revocation](revocations-in-the-log.md) and a [tagger's deposit](taggers-in-escrow.md) were known by their keys, which anyone could foresee. Callers choose their own keys.
So a stolen token [blocked its revocation](testing-files-webhooks-and-revocation.md), and a token with `pay` [blocked a deposit](a-test-of-iso-identifiers.md). Neither format had been released.

**Choice.** Both are now an `attest` with a reference, which no caller of any release can submit, under a key that no caller can foresee. No key is refused any more.

- A revocation has a random dated key, and its reference names the token. Writers read every entry of a block anyway.
- A deposit must be found again, so its key is a hash of the wrapper, which the release brings back.
- A gateway without any secret must still know whether to wait. So a second entry, the sign, takes a public key. Only that this key is taken counts, so whoever takes it does the gateway's work.
  If the whole release then shows no deposit, the gateway goes on.

| Option | Why not |
|---|---|
| Refuse such keys | It was the first fix. A gateway of 537f0ad refuses none, and a gateway cannot know every token |
| A series of public keys, of which the first free one is used | A caller can take millions, and each must be read |
| No sign, and always wait for the release | A processor that never sent a message would depend on the authority's gateway |
| Deposit every tagger under each new memo key | It was the first version. Its entries grow with the square of the rotations, and `TestOlderMessagesGetTheirStatusesAfterAKeyIsReplaced` failed, since its gateway without a tagger got one |
| Find deposits in the history, as releases are | A folder that 537f0ad filled would lack them, and "not found" would pay twice |

**Cost.** A deposit takes two entries, and is made again once its wrapper's key is lost. A sign that a caller takes for a key without a deposit makes messages wait for the release after that key's loss, as a deposit would.

**Also mended.** `token revoke --confirm` at another processor's gateway printed a position that meant nothing. A gateway now refuses a token that it does not know, unless the request names its processor.
`pay` took 12 from `12,５０` and `12,50EUR/2027`. Digits of any script now count, and so does a currency before anything else. Only ISO 4217's codes do, so that `09JAN-2027` stays a reference.

**Left.**

- A gateway that read a revocation as 537f0ad does not know it after its upgrade. It would have to read its log again, or look up a fixed key, which a horizon forbids.
- After a key's loss, a changed transaction under a used identifier can stay `PDNG`. A tag that does not match looks like a memo of e0575b3, which has none, and `AM05` for a paid transaction would be a wrong answer.

**Tests.** `TestATakenKeyNeitherBlocksADepositNorPassesForOne` and `TestOnlyItsOwnProcessorConfirmsARevocation` are new.

| Replaced | By |
|---|---|
| TestATokenCannotTakeTheKeysOfItsRevocation | `TestATokenCanNeitherBlockNorForgeARevocation`, since no key is refused or can be foreseen |
| TestOnlyAnUnlinkedClaimRevokes | `TestOnlyAnAttestRevokes` |
| The black-box judge's rules for both entries | The same for the new forms. Signs have the bound that deposits have |
