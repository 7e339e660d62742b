package e2e

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/tidewater-ledger/tidewater/internal/lab/memfleet"
	"github.com/tidewater-ledger/tidewater/internal/service/gateway"
)

// There are more standbys than a writer's word has places, and the last to be started takes over.
func TestAWritersWordWaitsForAnyNumberOfStandbys(t *testing.T) {
	for seed := range uint64(2) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			memfleet.Test(t, "--committees=1 --committee-size=4 --processors=2 --accounts=100", func(t *testing.T, f *memfleet.Fleet) {
				d := &disaster{Fleet: f, t: t, random: rand.New(rand.NewPCG(seed, 1404))}
				d.mains = []*memfleet.Gateway{f.Gateway(0, gateway.Config{})}
				d.mustPay("at first", 0)
				for range 5 + d.random.IntN(4) {
					d.spares = append(d.spares, f.Gateway(0, gateway.Config{Standby: true}))
				}
				time.Sleep(5 * time.Second)
				d.stopAll()
				d.startValidators()
				for _, g := range slices.Concat(d.mains, d.spares) {
					g.Start()
				}
				d.mustPay("after a blackout", 0)
				time.Sleep(5 * time.Second)
				last := f.Gateway(0, gateway.Config{Standby: true})
				time.Sleep(5 * time.Second)
				others := d.spares
				for _, g := range slices.Concat(d.mains, others) {
					g.Kill()
				}
				resumed := d.takeOver(last)
				for _, g := range others {
					g.Start()
				}
				if time.Sleep(20 * time.Second); resumed || d.statuses()[0].Current {
					t.Error("the snapshots have resumed")
				}
			})
		})
	}
}
