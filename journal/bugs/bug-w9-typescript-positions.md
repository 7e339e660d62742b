# W9: TypeScript balances went backwards

Date: 2027-01-05. Commit: 0305e46. Status: current.

**How it showed.** A statement showed a payment, and the next balance, from a standby that was behind, did not.
An independent review of money and audits found it.

**Cause.** Statements, receipts and proofs did not raise the `min_position` of later reads.

**Fix.** They do. A statement counts as far as it is complete, even with no line, but not a position that the caller only asked for. Each retry takes the latest position anew.

**Test.** Five cases in `sdk/typescript/test/gateway.test.ts`, against scripted HTTP servers, and one for a position that the log has not reached.

**Cost.** A receipt's JSON is parsed once more.

**Tried by another.** With two real gateways, one of them just cut off, the package read a statement, a receipt, a proof or a look-up at the current one, and then a balance
at the other. Each time it waited, and gave the new balance once the link was back. Nothing broke.
