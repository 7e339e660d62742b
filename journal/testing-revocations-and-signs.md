# A withdrawn payment could leave a deposit without its sign

Date: 2027-01-09. Commit: c9cfa7d. Status: current.

A model that tested [the new keys of revocations and deposits](keys-that-callers-cannot-take.md) ran real processes: four validators, and up to four gateways of one processor.

## Mended

A gateway submitted no sign while any entry was pending under the sign's key. In a stall, a token sent a payment under that key, the first message came, and the token was revoked.
Its payment was withdrawn, so the log had the deposit and the message but no sign. After the loss of the key and the folder, no gateway looked for the tagger,
and another payment under the same identifier was paid.

The sign now goes with every deposit unless it is logged. The writer drops whatever waits behind a withdrawn entry, so the gateway then submits it again.
Submitting it with every message was not chosen, since in a stall each copy would wait outside any token's share.
`TestAWithdrawnPaymentLeavesNoDepositWithoutItsSign` fails without this. Such a sign is logged a little after the message. If the gateway dies just then, the next new message brings it.

The black-box judge had stopped asking that a revocation be unlinked, and asks that again.

## Left

- One payment can stop a processor's messages until `--forget-lost-identifiers`. The authority must have lost some key, and the processor one that has no deposit.
  The payment takes the sign of those two, even long afterwards, and the release for which the gateway then waits cannot come. The guide says so.
- `12,50EUR2027`, `12,50EUR_1`, `12,50kr/2027` and `12,50-INV7` paid 12, and are [now refused](ambiguous-rows.md). `950,10TOP-UP` is refused, since TOP is a currency.

## Held

- In 32 revocations under load, with kills, pauses, wipes and stalls, none of about 147,000 payments of the revoked tokens was logged after its position. Half ran on validators of 537f0ad, beside one of its gateways.
- A processor could revoke while suspended, with account 0 frozen or embargoed, with quotas of zero, and with no account. So could the authority. Another processor's gateway refused to confirm.
- A gateway and an audit of 537f0ad read the new entries as the new ones do.
- A logged payment under a sign's key blocked no deposit, through two losses.
- Both halves of `test/check` passed with seed 1, as did the black-box scenarios `api`, `calm` and `iso-crash`.

Lying validators were not aimed at these entries, and no HSM was used.
