package sim

import "testing"

func TestNoLeaderKeepsTheLogOffItsTimetable(t *testing.T) {
	summary := sweep(t, *seeds/15, only(t, "off-timetable"))
	requireReached(t, summary, "header_lags", "batch_left_out")
}

// This leader is often not deposed. It can only bunch transfers together, within the censorship bound.
func TestALeaderThatHoldsTheTimeStillKeepsNothingOut(t *testing.T) {
	sweep(t, *seeds/60, only(t, "freezer"))
}
