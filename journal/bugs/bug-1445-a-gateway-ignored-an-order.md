# 1445: a gateway ignored an order that lacked a change of operators

Date: 2027-01-10. Commit: be49c5a3. Status: current.

**Found by** a model that tested the core on real processes. The lost blocks had raised the operators' threshold, and the order did not follow that amendment. A gateway that had seen it never exited, and called lost payments committed.

**Cause.** A client passes over any roster that former operators' keys have approved, since their thief can approve a fleet of his own. To that gateway, the order was such a one.

**Fix.** Such a roster is heard if it cannot seal without an honest member of the client's own fleet. It must then prove its seal as any other does, which no thief can.
The client stops as it does for any lost amendment that the order lacks. That error now names the lost positions too.

**What is left.** If the order, or an amendment since, replaces so many validators that the new ones, with the liars among the old, are a quorum, it is just what a thief would show. That gateway then stays behind, and fails `/readyz`.

**Test.** `TestAWriterThatHasSeenALostChangeOfOperatorsStops` failed without the fix.

**Cost.** A liar with former operators' keys can have a client wait for the proof of one more claim.

**Expected to fail.** `TestAWriterThatHasSeenALostChangeOfOperatorsStopsThoughTheFleetIsReplaced` shows the client that goes on.
