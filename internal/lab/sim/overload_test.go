//go:build long

package sim

import (
	"slices"
	"testing"
	"time"

	"github.com/tidewater-ledger/tidewater/ledger"
)

// Four validators share a machine that carries about 200,000 transfers a second. Bundles queue before it, where no validator sees them.
func TestFiveTimesTooMuchLoadIsNotSentAgainAndAgain(t *testing.T) {
	t.Parallel()
	trial := Trial{
		Seed: 11, Committees: 1, Size: 4, PerMachine: 4, Processors: 20, Operators: 4, Round: ledger.DefaultRound, Epoch: time.Minute,
		Hardware: Machines["slow"], Distance: 1, Rate: 1_100_000, Duration: 6 * time.Second, Patience: 3 * time.Second, Workers: 1,
	}
	trial.Hardware.Slowness = 2
	var fleet *Fleet
	trial.direct = func(f *Fleet) { fleet = f }
	r := play(t, trial)
	_, copies := fleet.journeys()
	quiet := waitOf(slices.Concat(r.groups[18:]...), 1, -usualWarmUp, r.Duration)
	if t.Logf("%.0f a second, %.2f copies, a quiet wait of %v", r.carried(), copies, quiet); copies > 1.25 || quiet == 0 || quiet > 1500*ms {
		t.Fail()
	}
}
