# W2r: a return with a young key was `forgotten`, because its payment was old

Date: 2027-01-05. Commit: 0305e46. Status: current.

**How it showed.** A return was committed at a gateway without a horizon. Its retry, seconds later at one with a horizon, got `forgotten`. So did a new return of that payment.

**Cause.** A return is chained to a claim whose key has the payment's date, and a chain with a forgotten key is `forgotten` at once. The return's own key was sought only in
the index, which had yet to get the block that the other gateway had answered from.

**Fix.** Such a chain now goes by its own keys, with a lookup, which waits for a seal that is younger than itself. If one is logged or pending, the chain gets that answer. If one is
old, it is `forgotten`. Otherwise the request is refused with 410 `beyond_horizon`, before any of it is submitted. If the payment passes the horizon after that check, and other parts of the request are submitted, the return stays `pending`.

**What is not possible.** The new return cannot be made there. The gateway may have forgotten the payment's claims, so it could log one twice, and the returns could then add up to more than was paid.
To find them it would have to read the log from the payment on, which is the cost that a horizon is there to bound.

**Test.** `TestTheReturnOfAnOldPaymentGoesByItsOwnKey`, on real processes, whose part "a new one is made" is expected to fail. The judge of `test/check` no longer excuses `forgotten` by the payment's age.

**Cost.** The refusal waits a round or two for each key of the chain. It refuses the whole request, as `not_returnable` does, so the other transfers must be sent without that return.
