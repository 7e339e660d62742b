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
