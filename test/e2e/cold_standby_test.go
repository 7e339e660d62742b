package e2e

import (
	"math/rand/v2"
	"testing"
	"time"

	"github.com/tidewater-ledger/tidewater/internal/lab/memfleet"
	"github.com/tidewater-ledger/tidewater/internal/service/gateway"
)

// A standby's folder is a copy of the writer's, from shortly before the snapshots. The writer has gone on since, and is started last.
func TestAColdStandbyOnARecentCopyDoesNotConsent(t *testing.T) {
	for seed := range uint64(4) {
		memfleet.Test(t, "--committees=1 --committee-size=4 --processors=2 --accounts=100", func(t *testing.T, f *memfleet.Fleet) {
			d := &disaster{Fleet: f, t: t, random: rand.New(rand.NewPCG(seed, 1405))}
			d.mains = []*memfleet.Gateway{f.Gateway(0, gateway.Config{})}
			d.mustPay("at first", 0)
			copied := d.mains[0].BackUp()
			d.mains[0].Start()
			time.Sleep(time.Duration(d.random.IntN(30)) * time.Second)
			var snapshots []func()
			for _, v := range f.Validators {
				snapshots = append(snapshots, v.Snapshot())
			}
			d.mustPay("after the snapshots", 0)
			time.Sleep(3 * time.Second)
			d.stopAll()
			cold := f.Gateway(0, gateway.Config{Standby: seed%2 == 0, Forward: seed%2 == 1})
			cold.Restore(copied)
			for _, restore := range snapshots {
				restore()
			}
			d.startValidators()
			cold.Start()
			if time.Sleep(20 * time.Second); d.statuses()[0].Current {
				t.Error("the snapshots have resumed")
			}
		})
	}
}
