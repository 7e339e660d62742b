# 1321: a cursor waited for the old payments that another payer named

Date: 2027-01-10. Commit: 18ebcea6. Status: current.

**Found by** a model that flooded a payee with each kind of entry, in simulated time.

**How it showed.** At a gateway with a horizon, recalls of old positions raised a bystander's wait at a cursor from 96 to 434 ms, and false returns from 107 to 225 ms. The manual allows half as much again.

**Cause.** There were three. A recall's payment was read in its turn, where a return's is read in the background. A call that had nothing else to do waited 100 ms for that reading, whatever came meanwhile.
And it judged that it had nothing else before it looked for new payers.

**Fix.** `prepare` in `messages/clock.go` takes recalls and their answers too, and stops waiting when the log has news. A page with a payer that has not had a turn waits for nobody.
I first blamed the end of the call's wait, and then an error's type. Neither changed the 190 ms that the third cause left.

**Test.** `TestAFloodOfAnyKindLengthensABystandersWaitsByAtMostHalf` floods ten kinds, with a horizon and without, and times a payer, a stream and a cursor. Two of its parts fail without the fix.

**Cost.** None was measured. A call whose wait has ended must still give a message or an error, so it reads in turn, and a payment that comes just then waits for up to 100 ms and a round trip.
