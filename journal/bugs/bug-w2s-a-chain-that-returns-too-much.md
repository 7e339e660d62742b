# W2s: a chain that returned too much got `conflict`, though no key was taken

Date: 2027-01-05. Commit: f94e435. Status: current.

**How it showed.** In the black-box scenario `returns`, with seed 9417. A request had two linked returns of 10 and 7 of a payment of 10, and a plain transfer. It got `conflict`, `conflict` and `committed`.
None of the chain's keys was in the log, and no turn of the payment had been taken. No money was lost.
The independent check of the promises found it.

**Cause.** The check before submission held each return against the payment by itself. The sum was found only later, when the request could no longer be refused whole.

**Fix.** That check adds up each chain's returns for each payment, so the request gets `not_returnable` and nothing is submitted. Separate chains are not added up, since the first may fail and leave room for the second.

**Test.** The part "returns" of `TestPayments`, which fails without the fix. The scenario was run again with that seed.

**Cost.** None.
