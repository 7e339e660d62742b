package node

import (
	"testing"

	"golang.org/x/sync/semaphore"

	"github.com/tidewater-ledger/tidewater/internal/lab/testnet"
	"github.com/tidewater-ledger/tidewater/internal/protocol/wire"
	"github.com/tidewater-ledger/tidewater/internal/runtime/config"
	"github.com/tidewater-ledger/tidewater/ledger"
)

func TestOnlyBundlesUnderAQuotaAreCheckedAhead(t *testing.T) {
	network := testnet.New(testnet.Shape{})
	n := &node{checkers: semaphore.NewWeighted(1), setup: &config.Setup{Founding: network.Roster}}
	frame := wire.Append(nil, &wire.Submit{Bundles: []*ledger.Bundle{network.Writer(0, 1).Swap}})
	for _, role := range []wire.Role{wire.Processor, wire.Validator} {
		m, err := wire.Decode(frame)
		must(t, err)
		if n.precheck(wire.Peer{Role: role}, m); wire.Bundles(m)[0].Checked() != (role == wire.Processor) {
			t.Errorf("it is wrong about a bundle from %v", wire.Peer{Role: role})
		}
	}
}
