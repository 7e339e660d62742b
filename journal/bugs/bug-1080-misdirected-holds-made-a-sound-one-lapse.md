# 1080: a payer's misdirected holds made its sound payment lapse

Date: 2027-01-10. Commit: 5151f1b8. Status: current.

**Found by** a model that tested the first fix of [821](bug-821-a-cursor-passed-a-payment-that-was-then-paid.md). 2,999 payments by a stale directory kept a sound one behind them until it lapsed. If the fetcher could only read, 40 did.

**Cause.** A cursor remembered each undecided hold by itself, had room for 32, and waited at the next.

**Fix.** It remembers a siding: one hold, which stands for every later one with the same payer, account and bank. Those are all that the judgement reads, so any gateway finds the same members, whatever its directory. Each is still refused as the cursor meets it.

**What else was weighed.** A range of positions cannot say which of its holds were delivered. Refusing ahead does nothing for a token that only reads.

**Test.** `TestAnUndecidedHoldKeepsItsPlaceForAWhile` has a burst of 900, with both kinds of token. `TestACursorGivesEveryPaymentThatIsMade` moves one cursor between gateways that disagree.

**Cost.** A hold on a siding is decrypted up to three times more.
