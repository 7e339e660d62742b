//go:build long

package deploy_test

import (
	"net/http"
	"testing"
)

func TestALongWaitEndsBeforeNginxGivesUp(t *testing.T) {
	t.Parallel()
	g := &startNetwork(t).Gateways[0]
	response, text := newCaller(startStockNginx(t, g), g).read(t, "GET", "/v1/iso20022/messages?after=0&wait=2m")
	if response.StatusCode != http.StatusNoContent {
		t.Errorf("the answer is %s: %s", response.Status, text)
	}
}
