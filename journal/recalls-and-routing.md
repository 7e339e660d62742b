# Recalls, inquiries and routing by BIC

Date: 2027-01-08. Commit: c7b185c. Status: current.

**The problem.** A pacs.008 with ordinary IBANs and BICs got `AC01`, and a pacs.028 or a camt.056 got 400.

**A recall must reach the other processor,** and only a transfer that succeeds does that. Neither of the first two ways was built.

| Way | Why not, or what it costs |
|---|---|
| A channel between gateways | They know nothing of each other, and would need a queue that survives a lost disk |
| A hold of one minor unit, left to lapse | It fails from an empty or a frozen account, as after a fraud, and a payee that accepts every hold would be paid |
| A transfer of 0 with a memo, which protocol 4 posts | Two conditions in execution. Events and audits show it, and networks of protocol 3 have no recalls |

Validators cannot check that such a notice concerns a true payment, so the receiving gateway compares its accounts with that payment's.

**The directory is a file of each gateway.** In the roster it would need a new format, and an amendment for each bank. Copies can differ, so the payee's decides, as it does for [settlement accounts](settlement-accounts.md).
A directory can also change between two copies of a payment. The second would then have been a conflict, or an `AC01`, although the first was paid. So a routed account is no part of a payment's identity, nor of its mark, and the log is asked before a routed payment is rejected.

**An inquiry that finds nothing is `PDNG`.** A `RJCT` is final here. A bank that got one would pay again under a new UETR, while the first copy might still be queued at a gateway.

**A surprise.** A memo names an element by 16 bits of its name's CRC, and zero begins the padding. `CxlRsnInf` has exactly zero. It takes 1.

**Tests.** The parts "routing", "inquiries", "recalls" and "false recalls" of `TestInstantPayments`, and `TestEveryElementOfThePublishedSchemasArrivesOrIsRefusedByName`.
