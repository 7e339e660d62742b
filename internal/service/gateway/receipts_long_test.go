//go:build long

package gateway_test

import (
	"testing"

	"github.com/tidewater-ledger/tidewater/test/e2e"
)

// startProtocol3 is start for a network in which a payee must ask validators for each receipt.
func startProtocol3(t testing.TB) network {
	return network{e2e.Start(t, "--committees=1", "--committee-size=4", "--processors=2", "--accounts=1000", "--epoch=5s", "--protocol=3")}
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

func TestResultsCarryTheirReceiptsUnderProtocol3(t *testing.T) {
	t.Parallel()
	resultsCarryTheirReceipts(t, startProtocol3(t))
}
