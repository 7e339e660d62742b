# S5b: a key in the log confirms a guess of a TxId (open)

Date: 2027-01-05. Commit: f94e435. Status: current.

**How it shows.** By reading, and then in a test. The guide says that only the two processors can read a `TxId` or a `RtrId`. But a key or a claim in the log is a hash of it, so a validator or an auditor that tries
numbers in turn finds it. Nothing else of the memo can be guessed that way, and no money is at risk.
Who found it was not recorded.

**Cause.** The key must be the same whenever the message is sent again, or it would pay twice ([W4p](bug-w4p-pending-after-a-lost-key.md) has the same difficulty).

**Why it is open.** The plain fix derives keys under the memo secret, and also looks under the public derivation and each former key. It was worked through and not built, since it can pay twice in two ways.

| When | What happens |
|---|---|
| An entry under the former derivation is on its way | The look-up finds nothing, and both are logged. A gateway that was cut off sends its entries when it returns, and a return has no time limit |
| A lost key is replaced | No gateway can derive the older keys. It must pay again, or refuse for ever whatever has no UETR. `CreDtTm` cannot tell old from new, since a sender may repack a transaction |

Hiding only the claim of a payment that has a UETR pays no message twice. But in the same cases its `TxId` could be paid again under another UETR.

**What a fix needs of a new protocol.**

1. A *naming secret* for each processor, apart from its keys, which no rotation or amendment of a key changes. The roster has its hash, and a gateway without it takes no message.
2. A *naming era* in the processor's book, and in each bundle that has derived keys. Execution skips a bundle of an earlier era. So once a gateway has seen the era begin, its look-ups under earlier derivations are final, and an older gateway pays nothing.
3. An amendment that begins a new era with a new secret, for a processor that has lost its own. By asking for it, that processor gives up the check against its earlier identifiers.

The last cannot be avoided. If a gateway with only the log and a new secret could know an old `TxId` again, so could an auditor.

**Test.** `TestALoggedKeyConfirmsNoGuessOfATxId` is expected to fail.
