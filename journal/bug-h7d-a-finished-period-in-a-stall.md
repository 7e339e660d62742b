# H7d: a finished period's camt.053 is refused in a stall (open)

Date: 2027-01-06. Commit: 1704130. Status: current.

**How it shows.** An independent tester of the clients found it. While a gateway is not current, it should still give the statement of a period that it has whole. It does so in JSON. A camt.053, and any statement at a
gateway with a horizon, get 503. No answer is wrong.

**Cause.** Those count back from the account's verified balance, and that read waits for the present.

**Why it is open.** No fix was tried. They need a read of balances that is true at its position, and makes no claim to be recent.

**Test.** The part "a whole period as a camt.053" of `TestAGatewayThatHasLostTheLogSaysSo` is expected to fail.
