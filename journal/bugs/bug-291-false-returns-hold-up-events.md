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
