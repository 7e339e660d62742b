# 821: a cursor passed over a payment that was then paid

Date: 2027-01-10. Commit: 5151f1b8. Status: current.

**Found by** a model that tested ISO 20022 on real processes. A standby had an older directory than the main gateway, and its cursor never gave a payment that the main one accepted. An acceptance in JSON during a stall did the same.

**Cause.** `screen` passed over an open hold that it found misdirected, without knowing how that would end. Nothing brought it back.

**Fix.** Such a hold is undecided until it ends. Its payer's queue waits there for up to a tenth of the time limit, by the log's clock. Then the cursor remembers its position and goes on, and gives the payment if it is accepted after all.
The payer's later holds for the same bank and account [join it](bug-1080-misdirected-holds-made-a-sound-one-lapse.md).
The position is written as the queue of a payer that no network has, so a gateway of 5151f1b8 takes the cursor, though it forgets that hold. A 204 gives a position before any such hold.

**What else was weighed.** Waiting until the hold ends keeps the order always. But a token that only reads cannot refuse, so one misdirected payment would make its payer's next ones lapse, and with `after` everyone's.
Delivering at the acceptance cannot tell whether the hold was given before, under another directory.

**With `after`,** which has no memory, a fetch at first went past such a hold after a quarter of the time limit. It now waits for the hold's end, unless a sound hold behind it has been unanswered for that long (`mustPass`).
So a program that only books, while another answers, misses nothing, and no payment lapses that did not before. `TestAFetchByPositionGivesAHoldThatIsAcceptedLate` has both cases, which failed before.

**What is left.** The fetch still goes past for an unanswered hold, after twice the time limit, or with over 131,072 events behind it. If the first hold is then accepted, it is missed. The part "an open hold" is expected to fail.
Nothing avoids that. Once the later hold is given, the caller asks with its position, just as one does that got both from a gateway with another directory.

| So the gateway could only | But then |
|---|---|
| Keep the later hold waiting | It lapses. One payer with a stale directory would make all others' payments lapse, for as long as it went on |
| Give the first at its acceptance | The caller that had it already gets it twice, under two positions |
| Give the first while it is open | A payment that is misdirected is delivered, and the guide promises that none is |

**Test.** `TestACursorGivesEveryPaymentThatIsMade` draws holds, pauses and acceptances from a seed. `TestAnUndecidedHoldKeepsItsPlaceForAWhile` has the order, `after`, and a burst.

**Cost.** A payer's messages behind a misdirected hold wait until its refusal is logged, or for up to 2 s of a limit of 20 s. With `after` and a token that only reads, everyone's wait for up to 40 s, and holds for up to 5 s.
