package sim

import "testing"

func TestNoLeaderKeepsTheLogOffItsTimetable(t *testing.T) {
	summary := sweep(t, *seeds/15, only(t, "off-timetable"))
	requireReached(t, summary, "header_lags", "batch_left_out")
}
