# 1201: a recall came before its payment

Date: 2027-01-10. Commit: 127d855b. Status: current.

**Found by** a model that tested the fix of [1080](bug-1080-misdirected-holds-made-a-sound-one-lapse.md), as a lead. A gateway found a hold misdirected, and its cursor put that on a siding. The payer recalled it, and the cursor gave the recall at once.
Another gateway then accepted the hold, and the payment came after its recall. A bank would have answered that it knows no such payment, and then credited it.

**Cause.** Only holds could wait on a siding.

**Fix.** A recall is undecided while a siding of its payer and account begins at or before its payment. It then gets a siding too, which that payer's later recalls to the account join, so any number of them take one place. That needs no look-up, and so means the same at every gateway.

**What else was weighed.** Putting a recall on its payment's own siding needs that payment's memo, which a gateway with a short horizon may lack. Stopping the payer's queue at the recall would bring 1080 back.

**Test.** `TestARecallNeverComesBeforeItsPayment` draws holds, recalls, acceptances and pauses, and fails without it under each seed.

**Cost.** A recall of a sound hold can wait behind its payer's earlier misdirected ones to the same account, for up to twice the time limit.

**Long holds.** At first a recall did not wait for a hold that lasts over twice the time limit, since the payer's other recalls would have waited behind it for a month. Such a recall now gets a siding to itself, which the cursor marks by its number.
One that has joined a shared siding is set apart when it comes to the front. `TestARecallWaitsForALongHoldAndKeepsNoOtherWaiting` draws both kinds of hold and their recalls, and fails without that.
Each such recall takes one of its payer's 16 places until the hold ends. With `after`, the payment can be missed altogether, which is [821](bug-821-a-cursor-passed-a-payment-that-was-then-paid.md).
