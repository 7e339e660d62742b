package founding

import (
	"testing"
	"time"

	"github.com/tidewater-ledger/tidewater/ledger"
)

func TestTheInstantPresetAdmitsThePeakWithSlowPayees(t *testing.T) {
	// An instant payment logs 446 bytes. With its claims and its acceptance, it is under 600 of work.
	const peak, busiest, bytes, work, secondsOpen = 200_000, 0.42, 446, 600, 21
	for _, committees := range []int{1, 2, 4, 8, 32, 64} {
		rules := ledger.DefaultParams(committees, 30, ledger.DefaultRound, time.Minute)
		rules.BatchBytes = Instant.BatchBytes(rules)
		quota, batches := Instant.Quota(rules), float64(rules.Wave)/rules.Round.Seconds()
		if err := rules.Check(); err != nil || rules.Scale() == 1 {
			t.Errorf("%d committees have batches of %d: %v", committees, rules.BatchBytes, err)
		}
		for what, c := range map[string][2]float64{
			"twice the peak's bytes":          {2 * peak * bytes, batches * float64(rules.BatchBytes)},
			"the busiest's work, less a lane": {peak * busiest * work * 4 / 3, batches * float64(quota.BatchWork)},
			"its open holds":                  {peak * busiest * (1 + busiest) * secondsOpen, float64(quota.OpenHolds)},
			"all open holds":                  {peak * secondsOpen, 2 * float64(quota.OpenHolds)},
		} {
			if c[0] > c[1] {
				t.Errorf("with %d committees, %s: %.0f, where %.0f fit", committees, what, c[0], c[1])
			}
		}
	}
}

func TestAPresetIsKnownByItsName(t *testing.T) {
	var p Preset
	wantError(t, p.UnmarshalText([]byte("Instant")), "usual or instant")
	if rules := charter.Params; Usual.Quota(rules) != ledger.DefaultQuota(rules) || Usual.BatchBytes(rules) != rules.BatchBytes {
		t.Error("the usual preset is not the default")
	}
}
