//go:build long

package gateway_test

import (
	"testing"
	"time"

	"github.com/tidewater-ledger/tidewater/client/diskindex"
	"github.com/tidewater-ledger/tidewater/internal/service/audit"
	"github.com/tidewater-ledger/tidewater/internal/service/gateway"
	"github.com/tidewater-ledger/tidewater/internal/service/gateway/api"
	"github.com/tidewater-ledger/tidewater/test/e2e"
)

// A gateway without a horizon logs a key long before its date. When that comes, the entry is older than the horizon of the
// other two: one has followed all along, and one starts with an empty folder.
func TestAKeyIsLoggedOnceAmongGatewaysWithAndWithoutAHorizon(t *testing.T) {
	simulate(t, "", func(t *testing.T, n simulated) {
		const horizon, lead = 5 * time.Second, 25 * time.Second
		withHorizon := func() *api.Caller {
			return n.ready(t, 0, gateway.Config{Standby: true, Horizon: horizon, Pace: diskindex.Pace{Interval: time.Second}}).Caller
		}
		whole, follower := n.plain(t, 0), withHorizon()
		payment, date := transfer(0, "0:1", "1:1", 5), time.Now().Add(lead)
		payment.Key = keyDated(date)
		first := pay(t, whole, payment)[0]
		want(t, "it is posted", first.Posted(), true)
		e2e.Eventually(t, "the key's date", func() bool { return read[api.Health](t, follower, "/v1/status").Time.After(date) })

		for _, c := range []*api.Caller{withHorizon(), follower} {
			if again := pay(t, c, payment)[0]; again != first {
				t.Errorf("a retry got %+v, and the first answer was %+v", again, first)
			}
		}
		n.Audit(audit.Options{}) // which fails on a repeated key
	})
}
