package testnet

import (
	"testing"

	"github.com/tidewater-ledger/tidewater/ledger"
)

// UnderEachProtocol runs a test with each Shape.Protocol that gives other hashes. Zero is the first protocol, with an undated genesis.
func UnderEachProtocol(t *testing.T, test func(*testing.T, ledger.Protocol)) {
	t.Run("first", func(t *testing.T) { test(t, 0) })
	t.Run("4", func(t *testing.T) { test(t, ledger.Protocol4) })
	t.Run("latest", func(t *testing.T) { test(t, ledger.LatestProtocol) })
}
