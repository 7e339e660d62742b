package testnet

import (
	"testing"

	"github.com/tidewater-ledger/tidewater/ledger"
)

// Nearly every test leaves the protocol open, so this decides what the suite runs.
func TestAShapeThatNamesNoProtocolHasTheLatest(t *testing.T) {
	s := history(Shape{})
	if h := s.State.Head().Header; s.Network.Genesis.Version != ledger.GenesisVersion || h.Version != ledger.LatestProtocol {
		t.Errorf("genesis is of version %d, and the log of protocol %d", s.Network.Genesis.Version, h.Version)
	}
}

func TestEachProtocolCanBeNamed(t *testing.T) {
	var last ledger.Protocol
	UnderEachProtocol(t, func(t *testing.T, protocol ledger.Protocol) {
		if last = history(Shape{Protocol: protocol}).State.Head().Header.Version; last != protocol {
			t.Errorf("the log is of protocol %d", last)
		}
	})
	if last != ledger.LatestProtocol {
		t.Errorf("the last that is tried is protocol %d", last)
	}
}
