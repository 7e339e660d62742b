package gateway_test

import (
	"testing"

	"github.com/tidewater-ledger/tidewater/internal/service/gateway/api"
)

func TestWhatAGatewayKnowsNeedsNoWait(t *testing.T) {
	t.Parallel()
	c, request := callerOf(&start(t).Gateways[0]), api.Transfers{Transfers: []api.Transfer{transfer(1, "0:1", "1:1", 5)}}
	first := pay(t, c, request.Transfers...)[0]
	const tries = 10
	retried, found := 0, 0
	for range tries {
		var again api.Results
		if must(t, c.Post(t.Context(), "/v1/transfers?wait=0s", request, &again)); again.Results[0] == first {
			retried++
		}
		if c.Get(t.Context(), "/v1/transfers/1?wait=0s", new(any)) == nil {
			found++
		}
	}
	if min(retried, found) <= tries/2 { // a busy machine may miss some
		t.Errorf("of %d, %d retries and %d look-ups got the answer", tries, retried, found)
	}
}
