package testnet

import (
	"fmt"
	"testing"

	"github.com/tidewater-ledger/tidewater/ledger"
)

// UnderEachProtocol runs a test with every protocol that this program knows, from the first to the latest.
func UnderEachProtocol(t *testing.T, test func(*testing.T, ledger.Protocol)) {
	for protocol := ledger.FirstProtocol; protocol <= ledger.LatestProtocol; protocol++ {
		t.Run(fmt.Sprint(protocol), func(t *testing.T) { test(t, protocol) })
	}
}
