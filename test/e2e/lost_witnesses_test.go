package e2e

import (
	"math/rand/v2"
	"testing"

	"github.com/tidewater-ledger/tidewater/internal/lab/expected"
	"github.com/tidewater-ledger/tidewater/internal/lab/memfleet"
	"github.com/tidewater-ledger/tidewater/internal/service/gateway"
	"github.com/tidewater-ledger/tidewater/ledger"
)

// Nothing was lost. But both processors' gateways were, so nobody can say that.
func TestABlackoutThatDestroysMostGatewaysNeedsNoOperator(t *testing.T) {
	memfleet.Test(t, "--committees=1 --committee-size=4 --processors=2 --accounts=100", func(t *testing.T, f *memfleet.Fleet) {
		d := &disaster{Fleet: f, t: t, random: rand.New(rand.NewPCG(0, 802))}
		for p := range 2 {
			d.mains = append(d.mains, f.Gateway(ledger.ProcessorID(p), gateway.Config{}))
			d.mustPay("at first", p)
		}
		d.stopAll()
		d.startValidators()
		for _, g := range d.mains {
			g.Wipe()
			g.Start()
		}
		expected.Require(t, d.pays(0, d.mains[0]), "the validators wait for %+v", d.statuses()[0].Waits)
	})
}
