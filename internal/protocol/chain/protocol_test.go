package chain_test

import (
	"errors"
	"testing"

	"github.com/tidewater-ledger/tidewater/internal/lab/testnet"
	"github.com/tidewater-ledger/tidewater/internal/protocol/chain"
	"github.com/tidewater-ledger/tidewater/ledger"
	"github.com/tidewater-ledger/tidewater/proof"
)

func TestEachHeaderHasItsRostersProtocol(t *testing.T) {
	n := testnet.New(testnet.Shape{Protocol: ledger.Protocol3})
	s := n.Sealer()
	s.Switch(ledger.Protocol4)
	s.Seal()
	if last, first := s.Blocks[len(s.Blocks)-2].Header, s.State.Head().Header; last.Version != 3 || first.Version != 4 || first.Epoch != last.Epoch+1 {
		t.Fatalf("the switch is between %+v and %+v", last, first)
	}
	replay := chain.New(n.Roster, n.Scheme)
	for _, b := range s.Blocks {
		forged, fleet := *b, proof.FleetOf(replay.Roster())
		h := &forged.Header
		h.Version = ledger.Protocol3 + ledger.Protocol4 - h.Version
		forged.Seal = *n.Certify(fleet, h.Statement(proof.Commit, 0), fleet.Quorum())
		if b.Endorsement != nil {
			forged.Endorsement = n.Certify(fleet, h.Statement(proof.Prepare, 0), len(fleet.Members))
		}
		if _, err := replay.Replay(&forged); !errors.Is(err, chain.ErrRejected) || forged.Sealed.Verify(n.Scheme, replay.Roster()) == nil {
			t.Fatalf("block %d passes as one of version %d: %v", h.Height, h.Version, err)
		}
		if _, err := replay.Replay(b); err != nil {
			t.Fatal(err)
		}
	}
}
