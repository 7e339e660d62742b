package stored

import (
	"strings"
	"testing"

	"github.com/tidewater-ledger/tidewater/internal/runtime/anchors"
	"github.com/tidewater-ledger/tidewater/test/e2e"
)

// The second log wants the former key, which the rotation has deleted.
func TestAGatewayWhoseRotationWasLostFindsTheSecondLog(t *testing.T) {
	t.Parallel()
	n := e2e.Start(t, "--committees", "1", "--committee-size", "4", "--processors", "2", "--accounts", "200", "--gateways", "1")
	gateway, restore := &n.Gateways[0].Process, backUp(t, n)
	submit(t, n, transfers(transfer(firstKey, "0:1", "1:1", "")))
	n.Run("rotate-key").Must(t)
	n.Stop()
	restore()
	settleOnSecondLog(t, n)
	if ended := e2e.Run(t, gateway.Command[1:]...); ended.Code != 1 || !strings.Contains(ended.Stderr, "is kept as evidence") {
		t.Fatalf("the gateway ended with %+v", ended)
	}
	read(t, anchors.ForkIn(gateway.DataDir))
}
