package shares

import (
	"testing"
	"time"
)

// Two cores are 14% idle, no other job has work, and nobody lies. Real validators repair about 180 MB in each second that they compute.
func TestARepairUsesMostOfItsBudget(t *testing.T) {
	const volumes, shardSize, bytesAThread, budget = 400, 256 << 10, 180e6, 0.14
	threadsUsed := func(spare float64) float64 {
		s := newFleet(t, 2, 7).stock(volumes, shardSize)
		wiped := s.members[0]
		s.empty(wiped)
		wiped.Spare = func(time.Time) float64 { return spare }
		took, _ := s.repair([]*member{wiped}, time.Hour)
		return volumes * shardSize / took.Seconds() / bytesAThread
	}
	if possible := threadsUsed(1); possible < budget*3/4 {
		t.Fatalf("with a whole thread to spare it uses %.2f, so something else holds it up", possible)
	}
	if used := threadsUsed(budget) / budget; used < 0.5 {
		t.Errorf("it uses %.0f%% of its budget", 100*used)
	}
}

func TestARepairEasesOffWhileBlocksComeLateButGoesOn(t *testing.T) {
	const volumes, shardSize = 200, 256 << 10
	for lateness, want := range map[float64]float64{0: threadPace / 8, 0.5: threadPace / 16, 1: leastRepairPace} {
		s := newFleet(t, 2, 7).stock(volumes, shardSize)
		wiped := s.members[0]
		s.empty(wiped)
		wiped.Spare, wiped.view.Lateness = func(time.Time) float64 { return 0 }, lateness
		took, _ := s.repair([]*member{wiped}, time.Hour)
		if pace := volumes * shardSize / took.Seconds(); pace < want*0.8 || pace > want*1.2 {
			t.Errorf("at a lateness of %v it repairs %.1f MB a second, and not %.1f", lateness, pace/1e6, want/1e6)
		}
	}
}
