package e2e

import (
	"fmt"
	"testing"

	"github.com/tidewater-ledger/tidewater/ledger"
)

// StartOld is Start for a test that needs payments under a protocol which this release only replays. The last release that made any
// runs the network until Upgrade.
func StartOld(t testing.TB, protocol ledger.Protocol, flags ...string) *Network {
	t.Helper()
	return StartProgram(t, Released(t, OfProtocol5), append(flags[:len(flags):len(flags)], fmt.Sprint("--protocol=", protocol))...)
}

// Upgrade stops the network, and resumes it with this release under the same protocol. URLs and tokens stay as they are.
func (n *Network) Upgrade() {
	n.t.Helper()
	n.Stop()
	n.KillAll()
	n.program = []string{Binary(n.t)}
	n.Resume()
}
