//go:build long

package gateway_test

import (
	"testing"
	"time"

	"github.com/tidewater-ledger/tidewater/internal/service/gateway/api"
	"github.com/tidewater-ledger/tidewater/test/e2e"
)

// A gateway without a horizon logs a key long before its date. When that comes, the entry is older than the horizon of the
// other two: one has followed all along, and one starts with an empty folder.
func TestAKeyIsLoggedOnceAmongGatewaysWithAndWithoutAHorizon(t *testing.T) {
	t.Parallel()
	const horizon, lead = 5 * time.Second, 25 * time.Second
	n := start(t)
	withHorizon := func() *api.Caller {
		c := callerOf(n.another(t, &n.Gateways[0], "--standby", "--horizon="+horizon.String(), "--save-every=1s"))
		awaitPath(t, c, "/readyz")
		return c
	}
	whole, follower := callerOf(&n.Gateways[0]), withHorizon()
	payment, date := transfer(0, "0:1", "1:1", 5), time.Now().Add(lead)
	payment.Key = keyDated(date)
	first := pay(t, whole, payment)[0]
	want(t, "it is posted", first.Posted(), true)
	e2e.Eventually(t, "the key's date", func() bool { return read[api.Health](t, follower, "/v1/status").Time.After(date) })

	for _, c := range []*api.Caller{withHorizon(), follower} {
		again := pay(t, c, payment)[0]
		old := time.Since(date) > horizon-2*time.Second // on a slow machine; and the log's clock may be a little ahead
		if again != first && (again.Status != api.Forgotten || !old) {
			t.Errorf("a retry got %+v, and the first answer was %+v", again, first)
		}
	}
	n.Run("audit").Must(t) // which fails on a repeated key
}
