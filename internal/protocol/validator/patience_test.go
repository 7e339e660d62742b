package validator

import (
	"testing"
	"time"

	"github.com/tidewater-ledger/tidewater/internal/lab/testnet"
	"github.com/tidewater-ledger/tidewater/internal/protocol/wire"
	"github.com/tidewater-ledger/tidewater/ledger"
)

// Above all, a validator must not trust its journal sooner than it would give up on the seal's leader.
func TestStretchedTimeoutsStillAgree(t *testing.T) {
	s := restarted(t, newFleet(1, 4), 0)
	s.run(0)
	s.Step(s.now.Add(time.Minute))
	if err := s.Timing.Check(s.params.Round); err != nil || s.Timing.Seal != maxStretch*s.patience.usual.Seal {
		t.Errorf("%+v: %v", s.Timing, err)
	}
}

// A lane lasts for an epoch, and begins just when there is most to do.
func TestALagDoesNotLastForTheEpoch(t *testing.T) {
	fleet := newFleet(1, 4)
	s := voting(t, fleet, follower(fleet, 0))
	s.Step(s.now.Add(time.Minute))
	s.beginEpoch()
	s.beginHeight()
	s.run(20 * time.Second)
	if usual := s.patience.usual.Skip; s.lane.replica.Skip != usual || s.seal.replica.Skip != usual {
		t.Errorf("successors have %v and %v to answer, not %v", s.lane.replica.Skip, s.seal.replica.Skip, usual)
	}
}

// While the seal stalls, a leader fills its whole window. A nonce that comes then can only be in the slot after.
func TestANonceMayWaitForAWholeWindow(t *testing.T) {
	fleet := testnet.New(testnet.Shape{Committees: 1, EpochRounds: 300, Edit: func(g *ledger.Genesis) { g.Params.Window = 16 }}).Sealer()
	s := voting(t, fleet, follower(fleet, 0))
	s.Receive(s.now, wire.Peer{Role: wire.Processor}, &wire.Hello{Nonce: ledger.Nonce{2}})
	if s.sealed(testnet.Content{Rounds: 16}); s.censored() {
		t.Error("it blames a leader that has had no slot for the nonce")
	}
	if s.sealed(testnet.Content{}); !s.censored() {
		t.Error("it does not blame a leader that has had one")
	}
}
