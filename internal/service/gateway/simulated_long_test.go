//go:build long

package gateway_test

import (
	"path/filepath"
	"testing"
	"time"

	"github.com/tidewater-ledger/tidewater/internal/lab/memfleet"
	"github.com/tidewater-ledger/tidewater/internal/service/audit"
	"github.com/tidewater-ledger/tidewater/internal/service/gateway"
	"github.com/tidewater-ledger/tidewater/internal/service/gateway/api"
	"github.com/tidewater-ledger/tidewater/ledger"
)

// simulated is a network in simulated time. By default it has the shape that start gives.
type simulated struct{ *memfleet.Fleet }

func simulate(t *testing.T, flags string, test func(*testing.T, simulated)) {
	t.Parallel()
	memfleet.Test(t, "--committees=1 --committee-size=4 --processors=2 --accounts=1000 --epoch=5s "+flags, func(t *testing.T, f *memfleet.Fleet) {
		test(t, simulated{f})
	})
}

// ready starts a gateway, and waits for it.
func (n simulated) ready(t *testing.T, p ledger.ProcessorID, c gateway.Config) *memfleet.Gateway {
	t.Helper()
	g := n.Gateway(p, c)
	awaitPath(t, g.Caller, "/readyz")
	return g
}

// plain is ready for a gateway with no flags.
func (n simulated) plain(t *testing.T, p ledger.ProcessorID) *api.Caller {
	t.Helper()
	return n.ready(t, p, gateway.Config{}).Caller
}

// standby is ready for a standby with a horizon.
func (n simulated) standby(t *testing.T, p ledger.ProcessorID, horizon time.Duration) *api.Caller {
	t.Helper()
	return n.ready(t, p, gateway.Config{Standby: true, Horizon: horizon}).Caller
}

func withToken(g *memfleet.Gateway, token string) *api.Caller {
	return &api.Caller{URL: g.Caller.URL, Token: token, HTTP: g.Caller.HTTP}
}

func (n simulated) stopValidators() {
	for _, v := range n.Validators {
		v.Stop()
	}
}

// halt cuts half of the validators off, so that nothing can be sealed until the returned function is called.
func (n simulated) halt() (resume func()) {
	first, second := n.Validators[0].Hold(), n.Validators[1].Hold()
	return func() { first(); second() }
}

// audit returns every transfer up to a position, as an auditor finds them.
func (n simulated) audit(t *testing.T, until uint64) []api.Event {
	file := filepath.Join(t.TempDir(), "entries.csv")
	n.Audit(audit.Options{Until: &until, Files: audit.Files{Entries: file}})
	return transfersIn(t, file)
}
