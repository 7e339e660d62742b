# 853: a validator that an amendment moved filled its disk

Date: 2027-01-10. Commit: 5151f1b8. Status: current.

**Found by** a model that tested coded history.

**How it showed.** With room for two tomes, as the guide asks, the repair used it all. No binding could begin, and the validator exited at every start.

**Cause.** Repaired shares lie beside their old tome until that is bound again. The repair was twice as fast as the binding, and never looked at the room. A binding also needed the old tome, the new files and its draft at once.

**Fix.** With less room than five tomes, the pass waits at each tome's end for its binding, and a tome that is mostly replaced is deleted first. No repair begins in the last 32nd of a disk.
A binding now leaves half a tome free, and not a whole one: on real disks, files that are rounded up and the live blocks took enough of the two tomes that it never began.

**Test.** `TestAValidatorThatIsMovedStaysWithinItsDisk` fails without it. TestABindingLeavesHalfOfTheRoom is now named `TestABindingLeavesRoomForTheWriteAheadLog`, with the same cases and limits, and a third that leaves less than half of the room, and half a tome.

**Cost.** On a tight disk, a move takes the repair's time and the binding's, one after the other. The write-ahead log has half as much room to spare during a binding.
