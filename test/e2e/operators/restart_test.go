//go:build long

package operators

import (
	"syscall"
	"testing"

	"github.com/tidewater-ledger/tidewater/internal/lab/devnet"
	"github.com/tidewater-ledger/tidewater/test/e2e"
)

func TestRollingRestartLosesNothing(t *testing.T) {
	t.Parallel()
	n := e2e.Start(t, "--committees", "2", "--committee-size", "4", "--processors", "2", "--accounts", "200", "--epoch", "5s")
	load := startLoad(t, n)
	load.awaitProgress()
	restart := func(p *devnet.Process, port string) {
		n.End(syscall.SIGTERM, p)
		n.Restart(p)
		awaitReady(t, port)
	}
	for i := range n.Validators {
		restart(&n.Validators[i].Process, n.Validators[i].StatusURL)
	}
	for i := range n.Gateways {
		restart(&n.Gateways[i].Process, n.Gateways[i].URL)
	}
	load.awaitProgress()
	load.finish(0, 3, 7)
}
