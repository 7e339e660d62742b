# S5b: a key in the log confirms a guess of a TxId

Date: 2027-01-08. Commit: 9ed71e6. Status: current.

**How it shows.** By reading, and then in a test. The guide says that only the two processors can read a `TxId` or a `RtrId`. But a key or a claim in the log is a hash of it, so a validator or an auditor that tries
numbers in turn finds it. Nothing else of the memo can be guessed that way, and no money is at risk.
Who found it was not recorded.

**Cause.** The key must be the same whenever the message is sent again, or it would pay twice ([W4p](bug-w4p-pending-after-a-lost-key.md) has the same difficulty).

**Options.** Any fix derives keys under a secret, and must still find a copy that has another derivation.

| Option | Result |
|---|---|
| The memo secret, with look-ups of the former keys first | Pays twice if an entry under a former derivation is still on its way. Each look-up also waits for a seal |
| A naming secret in the roster, and an era in every bundle | Sound, but changes three formats, and adds a secret to keep. A stolen one confirms guesses for ever |
| The first memo key, which rotations keep | Its thief confirms guesses after a rotation. Gateways with and without `--former-key-file` derive different keys |
| The present memo key, with a condition that the writer checks | Chosen. No format changes, and nothing waits for another seal |

**Fix.** An entry's `Condition` lists its keys under the plain hash and under every former memo key. The writer checks them as it does the entry's own key, so also after each swap of generations, and logs none of them.
A gateway that was cut off cannot list a later derivation. So the condition also names the protocol and the long-term key. If either has changed, the writer gives the entry back to be named again.
Protocol 3 keeps the plain hash, since a gateway of c7b185c may run beside a new one and would pay again.

**A lost key.** If a gateway with only the log and a new secret could know an old `TxId` again, so could an auditor. But a copy has the same accounts, amount and reference, which are public.
So the first entry of each such kind takes a claim of those, once for each memo key. A gateway that lacks a memo key leaves `PDNG` whatever meets that key's claim.

**Cost.** One claim for most transactions, and one look-up in the index for each former memo key. After a lost key, a different transaction can reuse an older `TxId`,
and a new one that looks like an older one needs another `EndToEndId`.

**The rest of the kind.** The keys of answers and of returns' turns come from positions. A transaction's digest is inside its memo, and a memo's nonce is keyed.

**Tests.** `TestALoggedKeyConfirmsNoGuessOfATxId` sends every message again after a switch, a rotation, a lost disk and an amendment, on real processes, and tries right guesses on an auditor's export.
`TestAConditionIsCheckedAgainAfterARivalsTurn` has the entry that is still on its way.
