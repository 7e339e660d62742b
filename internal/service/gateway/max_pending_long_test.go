//go:build long

package gateway_test

import (
	"errors"
	"testing"

	"github.com/tidewater-ledger/tidewater/internal/service/gateway/api"
)

func TestARequestThatCanNeverFitIsNotToldToTryAgain(t *testing.T) {
	t.Parallel()
	n := start(t)
	c := callerOf(n.another(t, &n.Gateways[0], "--standby", "--max-pending=2"))
	awaitPath(t, c, "/readyz")
	three := []api.Transfer{transfer(1, "0:1", "1:1", 1), transfer(2, "0:1", "1:1", 1), transfer(3, "0:1", "1:1", 1)}
	err := c.Post(t.Context(), "/v1/transfers", api.Transfers{Transfers: three}, new(api.Results))
	if p := new(api.Problem); !errors.As(err, &p) || p.Code != api.TooLarge {
		t.Errorf("three transfers gave %v", err)
	}
	pay(t, c, three[:2]...)
}
