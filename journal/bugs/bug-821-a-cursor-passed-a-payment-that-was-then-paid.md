# 821: a cursor passed over a payment that was then paid

Date: 2027-01-10. Commit: 5151f1b8. Status: current.

**Found by** a model that tested ISO 20022 on real processes. A standby had an older directory than the main gateway, and its cursor never gave a payment that the main one accepted. An acceptance in JSON during a stall did the same.

**Cause.** `screen` passed over an open hold that it found misdirected, without knowing how that would end. Nothing brought it back.

**Fix.** Such a hold is undecided until it ends. Its payer's queue waits there for up to a tenth of the time limit, by the log's clock. Then the cursor remembers its position and goes on, and gives the payment if it is accepted after all.
The payer's later holds for the same bank and account [join it](bug-1080-misdirected-holds-made-a-sound-one-lapse.md).
The position is written as the queue of a payer that no network has, so a gateway of 5151f1b8 takes the cursor, though it forgets that hold. A 204 gives a position before any such hold.

**What else was weighed.** Waiting until the hold ends keeps the order always. But a token that only reads cannot refuse, so one misdirected payment would make its payer's next ones lapse, and with `after` everyone's.
Delivering at the acceptance cannot tell whether the hold was given before, under another directory.

**What is left.** `after` has no memory. It misses a hold that is accepted more than a quarter of the time limit after it was logged, if a later message was fetched meanwhile. `TestAFetchByPositionGivesAHoldThatIsAcceptedLate` is expected to fail.
So is `TestACursorKeepsItsUndecidedHoldsAtAGatewayOfThePreviousRelease`, in which a gateway of 5151f1b8 forgets a hold.

**Tried later,** in [a patch](../a-position-waits-for-a-holds-end.patch): such a fetch waits for the hold's end, unless a sound hold behind it has been unanswered for a quarter of the time limit. That test then passed, and a program that only books missed nothing.
It was undone. The part "misdirected holds" of `TestInstantPayments`, which 5151f1b8 has too, requires that a reader gets past a hold while that is open. With the patch it waited for the whole limit, which is 90 s there.

No rule avoids the miss without such a wait. Once a later message is given, the caller asks with its position, just as one does that got both from a gateway with another directory.

| So the gateway could only | But then |
|---|---|
| Keep later messages waiting | Holds among them lapse. One payer with a stale directory would make all others' payments lapse, for as long as it went on |
| Give the first at its acceptance | The caller that had it already gets it twice, under two positions |
| Give the first while it is open | A payment that is misdirected is delivered, and the guide promises that none is |

**Test.** `TestACursorGivesEveryPaymentThatIsMade` draws holds, pauses and acceptances from a seed. `TestAnUndecidedHoldKeepsItsPlaceForAWhile` has the order, `after`, and a burst.

**Cost.** A payer's messages behind a misdirected hold wait until its refusal is logged, or for up to 2 s of a limit of 20 s. With `after`, everyone's wait for up to 5 s.
