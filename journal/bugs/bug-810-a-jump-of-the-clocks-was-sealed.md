# 810: a jump of the clocks was sealed although processors objected

Date: 2027-01-10. Commit: 5151f1b8. Status: current.

**How it showed.** Two models moved all validators' clocks an hour ahead. One found the second such jump sealed at once. The other found a step just after a restart sealed on one processor's word, against another's.

**Causes.** A question changed the state: a knock between a correction and the next step lowered what was unproven, and the step then subtracted the correction again. That credit never ended.
And a start stopped counting as a blackout at its first look at the clock.

**Fix.** Only a step changes what is known of the clock, and each new header ends any credit that it does not explain. A start counts as a blackout until two seals have followed it.
In a running fleet, fewer than half of the processors confirm a jump only if more agree than object. It used to take half to object.

**Tests.** `TestNoJumpOfTheClocksLeavesCreditForTheNext` draws the jumps and the knocks. `TestAStepOfTheClocksSoonAfterABlackoutNeedsHalfOfTheProcessors`.
Two rows of `TestWhoseWordConfirmsAJumpOfAllClocks` required a false time to be sealed, and now forbid it. `TestTheLogGoesOnAfterFastClocksWithNoProcessorInUse` was an expected failure, and passes.
`TestTheLogGoesOnAfterFastClocksThatTheProcessorsShare` takes its place on that list.

**Cost.** After a true correction of most validators' clocks, one honest processor no longer outweighs one liar. It takes one more, or the waiver.
