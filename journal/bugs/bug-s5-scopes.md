# S5: a token did more than its scopes allow

Date: 2027-01-05. Commit: 0305e46. Status: current.

**How it showed.** With only `pay`, the error `not_returnable` stated any incoming payment's amount and accounts. With only `read`, a proof at a standby deposed the writer.
An independent review of payments found it, and the independent check of the promises found the first part too.

**What was mended already.** Both. The error says nothing of the payment, and a proof needs `pay` too.

**What was left.** With only `pay`, a pacs.002 or pacs.004 could name any payment to the processor by its position, or by the UETR that is made from that.
The status told how it had ended, and whether a guess at its amount or accounts was right.

**Fix.** Without `read`, every answer and return in a message must give the payment's own UETR, and none may only ask for a status. Otherwise the message gets 403,
whatever the log holds, and nothing is submitted.

**Tests.** The part "only pay" of `TestInstantPayments` failed before. `TestReadingAtAStandbyDeposesNobody` and the part "scopes" of `TestCalls` show the rest. All are on real processes.

**Cost.** A payee that answers in a version without UETRs, or is given a UETR that is made from a position, needs both scopes in one token.
A token that may pay still learns from the outcomes of its own transfers, such as `insufficient_funds`, or `unknown_hold` for an answer.

**Tried by another.** The black-box scenarios found no leak. One of them expects a token with only `pay` to accept by `OrgnlMsgId`, which is the cost above.

**Returns in JSON** were left at first. On real processes, a token with only `pay` sent returns whose deadline had passed. One with a payment's accounts and at most its amount was logged as `expired`,
and any other got `not_returnable`. So it could find each payment's accounts and amount without moving money. Any return that can post tells as much, so a request with one now needs `read` too,
and otherwise gets 403 before the log is consulted. The part "only pay" failed before. The cost is that a token with only `pay` can return a payment only in a pacs.004, by its UETR.

**Tried by another,** for returns in JSON. The test fails without the fix. By reading, the refusal comes before the log is consulted, wherever in a request the return stands. Nothing broke.
