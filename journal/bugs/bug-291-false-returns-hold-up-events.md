# False returns held up all of a payee's events

Date: 2027-01-09. Commit: 2e56cfb. Status: current.

**Found by** a model that played a faulty member. 20,000 transfers each named another position before the payee's horizon. Events slowed to about 150 a second.

**Cause.** Each position took a round trip, in turn. The proof that a position is foreign speaks for its whole block, and was used for one position.

**Fix.** The client remembers what is foreign in each such block, for recalls and receipts too. Events and statements ask for their next payments side by side. The same 20,002 events now take 0.5 s.

Showing a transfer unchecked once a budget is spent was not chosen. A flood could then hide a true return, which is bug 111.

**Test.** `TestOneAnswerShowsAllThatIsForeignInABlock`, which was seen to fail without the fix.

**Blocks that every validator lacks** were found later, by a model that tested the fixes: 5,000 such returns slowed events to 8 a second, and stopped a Go feed. The fetches ahead threw their failures away, and were begun again for each event.
A fetch now notes that its payment is gone, and after one, fetches wait for no neighbours. The 5,000 take 6 s. `TestReturnsOfPaymentsThatAreGoneAreJudgedSideBySide` was seen to fail without that.

**Cost.** Up to about 16 MB of memory.

*A sender now has [an allowance](../charging-the-sender.md), so what follows holds only for `IsReturn` and the fetching of messages.*

**Left.** Each old block that a payer names is still read once, within the key's quota. That was not measured on a long log.
To judge without reading, a gateway would need a record of every payment before its horizon, and its folder would have no bound. One without a horizon reads nothing.
`TestFalseReturnsCannotHaveEveryOldBlockRead` is expected to fail.

## One true return held up all events

**How it showed.** A verdict needs every earlier return of the payment. For one from before the horizon, the gateway read its whole part of the log since, and every later event waited. That took a sound sender and one refund.

**Fix.** Only the *returns* need outlast the horizon, since one receipt gives the payment. The history keeps those of forgotten segments in a chain of its own (`history/old_returns.go`), which is made in the background before they go.
It may take as much room as the events do, so the folder still has a bound. A verdict then takes one round trip, however old the payment.

| Not chosen | Why |
|---|---|
| Keep them in the index, as undated keys are | A gateway that is later given `--keep-undated`, of either release, would take such runs for ones that have all holds |
| A filter of a fixed size, or a list in memory | A large processor fills a million places in eight hours, and it is the one whose log is slow to read |
| Show the return as unchecked after a time | The guide promises a check unless its sender has lied |

**Tests.** `TestAnOldReturnIsJudgedWithoutReadingTheLog` fails without it. `TestReturnsOutlastTheHorizonOrAreCalledUnknown` draws restarts, gaps, damage and floods.

**Cost.** Each segment is read once more before it is forgotten, and the folder of events can double.

**Left.**

- A gateway that has skipped blocks, as one with an empty folder does, lacks their returns, and reads them as before. So does one whose room a liar has filled with returns for a whole horizon. A Go feed does unless its history has `ReturnsFloor`.
- A stream waits for the receipt of each old payment that is named, up to 128 at a time. In `TestAFloodOfAnyKindLengthensABystandersWaitsByAtMostHalf`, a liar's allowance doubled one wait, from 107 to 205 ms. That is expected to fail.
- After 16 lies, that sender's true returns are still unchecked. No fix is possible within a bounded folder. Two logs that differ only in a forgotten payment give the same folder, so each verdict needs a question.
  A quota admits 25,600 a second, and 128 questions at a time over 40 ms answer 3,200. So either everyone's events wait without bound, or some verdicts are not reached, and then they should be the liar's.
