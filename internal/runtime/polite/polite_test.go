package polite

import (
	"testing"
	"time"
)

func TestAReturnTakesNothingFromVotersAtFirstAndStillEnds(t *testing.T) {
	// A crowded machine leaves each returner a quarter of a core.
	for since := time.Duration(0); since <= 45*time.Second; since += interval {
		if floor(since) > since/4 {
			t.Fatalf("after %v it insists on %v", since, floor(since))
		}
	}
	// On one that leaves nothing, it must outrun a log that takes an eighth.
	for _, since := range []time.Duration{15 * time.Second, time.Minute, 24 * time.Hour} {
		if floor(since) <= since/8 || floor(since) > since/3 {
			t.Errorf("after %v it insists on %v", since, floor(since))
		}
	}
}
