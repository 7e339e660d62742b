package validator

import (
	"slices"
	"testing"
	"time"

	"github.com/tidewater-ledger/tidewater/internal/lab/testnet"
	"github.com/tidewater-ledger/tidewater/internal/protocol/wire"
	"github.com/tidewater-ledger/tidewater/ledger"
)

func TestReadsShareOnePassAndThenRest(t *testing.T) {
	fleet := newFleet(2, 4)
	traffic := fleet.Traffic(1)
	s := voting(t, fleet, follower(fleet, 0))
	s.sealed(testnet.Content{})
	for range 4 {
		s.sealed(testnet.Content{Bundles: traffic.Mixed(4, 500)})
	}
	ask := func(request, height uint64) {
		m := &wire.GetBalances{Request: request, Height: height, Accounts: []ledger.Account{{Index: uint32(request)}}}
		s.Receive(s.now, wire.Peer{Role: wire.Processor}, m)
	}
	answered := func(length time.Duration) (requests []uint64) {
		s.sent = nil
		s.run(length)
		for _, e := range s.sent {
			if m, ok := e.Message.(*wire.Balances); ok {
				requests = append(requests, m.Request)
				if want, _ := s.state.Balances(1, []ledger.Account{{Index: uint32(m.Request)}}); m.Request < 4 && !slices.Equal(m.Amounts, want) {
					t.Errorf("read %d gave %v, not %v", m.Request, m.Amounts, want)
				}
			}
		}
		return requests
	}
	ask(1, 1)
	ask(2, 1)
	first := answered(0)
	ask(3, 1)
	ask(4, s.state.Height()) // this one costs nothing
	got := [][]uint64{first, answered(0), answered(s.Timing.Fetch)}
	if want := [][]uint64{{1, 2}, {4}, {3}}; !slices.EqualFunc(got, want, slices.Equal) {
		t.Errorf("answered %v, not %v", got, want)
	}
}
