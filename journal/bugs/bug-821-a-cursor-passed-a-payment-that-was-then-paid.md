# 821: a cursor passed over a payment that was then paid

Date: 2027-01-10. Commit: 5151f1b8. Status: current.

**Found by** a model that tested ISO 20022 on real processes. A standby had an older directory than the main gateway, and its cursor never gave a payment that the main one accepted. An acceptance in JSON during a stall did the same.

**Cause.** `screen` passed over an open hold that it found misdirected, without knowing how that would end. Nothing brought it back.

**Fix.** Such a hold is undecided until it ends. Its payer's queue waits there for up to a tenth of the time limit, by the log's clock. Then the cursor remembers its position and goes on, and gives the payment if it is accepted after all.
The payer's later holds for the same bank and account [join it](bug-1080-misdirected-holds-made-a-sound-one-lapse.md).
The position is written as the queue of a payer that no network has, so a gateway of 5151f1b8 takes the cursor, though it forgets that hold. A 204 gives a position before any such hold.

**What else was weighed.** Waiting until the hold ends keeps the order always. But a token that only reads cannot refuse, so one misdirected payment would make its payer's next ones lapse, and with `after` everyone's.
Delivering at the acceptance cannot tell whether the hold was given before, under another directory.

**What is left.** `after` has no memory. It misses a hold that is accepted more than a quarter of the time limit after it was logged, if a later message was fetched meanwhile.

**Test.** `TestACursorGivesEveryPaymentThatIsMade` draws holds, pauses and acceptances from a seed. `TestAnUndecidedHoldKeepsItsPlaceForAWhile` has the order, `after`, and a burst.

**Cost.** A payer's messages behind a misdirected hold wait until its refusal is logged, or for up to 2 s of a limit of 20 s. With `after`, everyone's wait for up to 5 s.
