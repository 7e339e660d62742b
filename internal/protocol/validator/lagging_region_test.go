package validator

import (
	"testing"

	"github.com/tidewater-ledger/tidewater/internal/protocol/wire"
	"github.com/tidewater-ledger/tidewater/ledger"
)

func TestALaggingRegionAsksAnotherForBlocks(t *testing.T) {
	fleet := newFleet(1, 16, func(g *ledger.Genesis) {
		for i := range g.Validators {
			g.Validators[i].Region = []string{"east", "west"}[i%2]
		}
	})
	s := voting(t, fleet, follower(fleet, 0))
	lagging := 0
	for _, id := range s.state.Roster().Fleet {
		if id != s.config.Self && s.peers.Nearby(id) {
			s.hear(id, &wire.Presence{Height: s.state.Height()})
			lagging++
		}
	}
	if lagging == 0 || lagging > 8 {
		t.Fatalf("%d others are in its region", lagging)
	}
	for range 8 {
		peer, request := s.asked()
		if s.peers.Nearby(peer) {
			t.Fatalf("it asked validator %d, which is behind too", peer)
		}
		fleet.Seal()
		s.hear(peer, &wire.Blocks{Request: request.Request, Height: fleet.State.Height() + 1, Blocks: fleet.Blocks[request.From-1:]})
	}
}
