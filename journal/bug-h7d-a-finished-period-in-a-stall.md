# H7d: a finished period's statement was refused in a stall (partly open)

Date: 2027-01-06. Commit: 0b86ed1. Status: current.

**How it showed.** An independent tester of the clients found it. While a gateway is not current, it should still give the statement of a period that it has whole. It did so in JSON. A camt.053, and any statement at a
gateway with a horizon, got 503. No answer was wrong.

**Cause.** Those count back from the account's verified balance, and that read waits for the present. So does the list of holds that were open throughout a period.

**Fix.** A history that goes back to genesis has both. If the gateway is not current and has the whole period, a camt.053 takes the history's own balances, as JSON does, and finds the older holds by reading the account's
from the start. Nothing later can change such a period, so the answer is not stale. A gateway that is current works as before.

**Test.** `TestAPeriodThatIsOverHasTheSameStatementInAStall` compares every page of 36 periods before and during a stall, and requires 503 for a period that is not whole.

**Cost.** In a stall, a page that may have older holds reads all of its account's holds up to the period's end, for no longer than its `wait`. A call that comes in the few seconds before the gateway
knows that it is not current still waits and gets 503. The next is answered.

**What is open.** A gateway with a horizon may have begun in the middle of the log, so its history knows only by how much each balance has changed. Only the writer's mirror has the rest. The writer would need reads of balances and
holds that are true at their position, and make no claim to be recent. Those were not built. The part "with a horizon" of that test is expected to fail.

**Tried by another.** With 517eff0, on real processes, 160 random periods (3,556 pages) with holds that were accepted, refused, lapsed or left open were read in a stall. Every page had the balances, times and entries
that it had before, and those agreed with a sum of the events. So did 60 periods with 2,500 more holds on one account, also at gateways that had once had a horizon, and again with 3666960. There one read with `wait=2s` got 503, and its reason was not recorded.
A standby that was cut off answered the periods before the cut, and gave 503 for the rest. A gateway that was restarted or wiped in the stall gave only 503, as did one that was damaged while cut off. No answer was wrong.
