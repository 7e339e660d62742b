//go:build long

package gateway_test

import (
	"testing"

	"github.com/tidewater-ledger/tidewater/ledger"
	"github.com/tidewater-ledger/tidewater/test/e2e"
)

// startProtocol3 is start under protocol 3. The previous release runs the network until Upgrade.
func startProtocol3(t testing.TB) network {
	return network{e2e.StartOld(t, ledger.Protocol3, "--committees=1", "--committee-size=4", "--processors=2", "--accounts=1000", "--epoch=5s")}
}

func withBothKindsOfReceipt(t *testing.T, test func(*testing.T, network)) {
	t.Parallel()
	for name, begin := range map[string]func(testing.TB) network{"protocol 3": startProtocol3, "latest": start} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			test(t, begin(t))
		})
	}
}
