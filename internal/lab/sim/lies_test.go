package sim

import (
	"bytes"
	"log/slog"
	"strings"
	"testing"
	"time"

	liars "github.com/tidewater-ledger/tidewater/internal/lab/liar"
	"github.com/tidewater-ledger/tidewater/ledger"
)

// The lies of real processes are tried here, where the run is repeatable. All leaders begin to tell one within the load.
func TestTheLiesOfRealProcessesAreToldOnlyOnceSwitchedOn(t *testing.T) {
	for _, lie := range []string{"attendance", "stall", "deaf", "early", "phantoms", "greet", "junk"} {
		t.Run(lie, func(t *testing.T) {
			t.Parallel()
			var log bytes.Buffer
			trial := Trial{
				Seed: 1, Committees: 2, Size: 4, PerMachine: 1, Processors: 4, Round: ledger.DefaultRound, Epoch: time.Minute,
				Hardware: Machines["quick"], Distance: 1, Rate: 500, Duration: 2 * time.Second, Workers: 1,
			}
			trial.direct = func(f *Fleet) {
				on := false
				f.after(500*ms, func() {
					if on = true; log.Len() > 0 {
						t.Errorf("it lied too soon: %s", &log)
					}
				})
				f.after(1500*ms, func() { on = false })
				for _, v := range f.validators {
					if status := v.core.Status(); status.LeadsSeal || status.LeadsCommittee {
						options := liars.Options{Lies: []string{lie}, Lateness: 0.7, Switch: func() bool { return on }}
						wrapper, _ := liars.New(f.secrets.Roster.Network, options, slog.New(slog.NewTextHandler(&log, nil)))
						v.core = wrapper.Wrap(v.core, v.config)
					}
				}
			}
			if _, err := trial.Run(); err != nil {
				t.Fatal(err)
			}
			if !strings.Contains(log.String(), " how="+lie+" ") {
				t.Error("it never lied")
			}
		})
	}
}
