//go:build long

package gateway_test

import (
	"testing"

	"github.com/tidewater-ledger/tidewater/test/e2e"
)

func TestResultsCarryTheirReceiptsUnderProtocol3(t *testing.T) {
	t.Parallel()
	resultsCarryTheirReceipts(t, network{e2e.Start(t, "--committees=1", "--committee-size=4", "--processors=2", "--accounts=1000", "--protocol=3")})
}
