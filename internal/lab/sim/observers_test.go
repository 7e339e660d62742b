package sim

import "testing"

func TestOneLyingProcessorOfThreeHoldsUpNoBlackout(t *testing.T) {
	requireReached(t, sweep(t, *seeds/100, only(t, "long-blackout")), "resumed")
}

func TestClocksThatAreAllFastAtAStartDateNoHeader(t *testing.T) {
	requireReached(t, sweep(t, *seeds/100, only(t, "fast-clocks")), "waiting_for_processors", "resumed")
}

func TestSnapshotsOfEveryMachineSealNoSecondLog(t *testing.T) {
	requireReached(t, sweep(t, *seeds/30, only(t, "snapshots")), "every machine set back", "waiting_for_processors", "resumed")
}
