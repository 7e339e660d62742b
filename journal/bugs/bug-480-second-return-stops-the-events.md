# A second return of a lost payment stopped the events

Date: 2027-01-09. Commit: 2e56cfb. Status: current.

**Found by** a model that tested the clients, after every validator had lost a payment's blocks. The first fix of [111](bug-111-true-return-shown-as-a-payment.md) caused it.

**Cause.** The client remembered the payment, and searched the log for its returns. That search never said that its blocks were gone, so the gateway waited.

**Fix.** It gives `ErrGone` if every validator lacks a single block that it needs. A longer span may only begin among pruned blocks, and is shortened. A search that needs only what lies above the loss goes on from there.

**Test.** `TestASearchForReturnsSaysGoneOnlyOfBlocksThatItNeeds`.

**Cost.** None.

The test was seen to fail without the fix.
