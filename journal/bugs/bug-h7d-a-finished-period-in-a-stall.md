# H7d: a finished period's statement was refused in a stall

Date: 2027-01-06. Commit: 0b86ed1. Status: current.

**How it showed.** An independent tester of the clients found it. While a gateway is not current, it should still give the statement of a period that it has whole. It did so in JSON. A camt.053, and any statement at a
gateway with a horizon, got 503. No answer was wrong.

**Cause.** Those count back from the account's verified balance, and that read waits for the present. So does the list of holds that were open throughout a period.

**Fix.** Any verified balance will do to count back from, however old. `Client.LastBalances` reads the mirror at its own position, and makes no claim to be recent.
Statements use it always, since the gateway has decided before that whether it can speak for the period.

**What came first.** A history that goes back to genesis gave its own balances, once the gateway knew that it was not current. That left out a gateway with a horizon,
and the first ten seconds of a stall. It has been removed.

**Test.** `TestAPeriodThatIsOverHasTheSameStatementInAStall` compares every page of each period before and during a stall, with and without a horizon, and requires 503 for a period that is not whole.

**Limit.** A gateway that is restarted in the stall gives 503 until the log moves, since it cannot prove its folder.
