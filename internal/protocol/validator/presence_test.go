package validator

import (
	"testing"

	"github.com/tidewater-ledger/tidewater/internal/protocol/wire"
	"github.com/tidewater-ledger/tidewater/proof"
)

func TestASourceThatRestartsHasAStandInUntilItBringsBatchesAgain(t *testing.T) {
	fleet := newFleet(2, 4)
	s := voting(t, fleet, follower(fleet, 0))
	source := s.grids.Current.Source(s.config.Self, 1)
	alone := func() bool {
		s.step()
		return len(except(s.subscribedAt(1), source)) == 0
	}
	if s.Link(s.now, source, false); alone() {
		t.Fatal("it is the only source while it is down")
	}
	if s.Link(s.now, source, true); alone() {
		t.Error("it is the only source as soon as it has connected")
	}
	if s.hear(source, &wire.Presence{}); alone() {
		t.Error("it is the only source while it is catching up")
	}
	s.hear(source, &wire.Presence{Current: true})
	_, proposal := s.proposal(s.busy(1), 0)
	s.hear(source, proposal)
	if s.hear(s.subscribedAt(1)[0], proposal); !alone() {
		t.Error("it is not the only source once it is the first with a batch")
	}
}

func TestAValidatorTellsItsPeersWhenItHasCaughtUp(t *testing.T) {
	fleet := newFleet(2, 4)
	s := restarted(t, fleet, follower(fleet, 0))
	s.Link(s.now, s.leader(), true)
	s.step()
	if said := sentOf[*wire.Presence](s); len(said) != 1 || said[0].Current {
		t.Fatalf("at its start it said %v", said)
	}
	s.resume()
	if said := sentOf[*wire.Presence](s); len(said) == 0 || !said[len(said)-1].Current {
		t.Errorf("once it had caught up it said %v", said)
	}
}

// It is current, as is one whose nonce was sealed early in a long replay, or one that has been frozen.
func TestAValidatorThatReplaysOldBlocksSaysThatItIsBehind(t *testing.T) {
	fleet := newFleet(2, 4)
	s := voting(t, fleet, follower(fleet, 0))
	var missed []*proof.Block
	for range 2 {
		missed = append(missed, fleet.Commit(idle(fleet, 1)).Block)
	}
	s.run(3 * s.timing().Skew)
	answer := func(block *proof.Block) bool {
		peer, request := s.asked()
		s.hear(peer, &wire.Blocks{Request: request.Request, Height: missed[1].Header.Height, Blocks: []*proof.Block{block}})
		s.until("it is replayed", func() bool { return s.state.Height() == block.Header.Height })
		s.hear(peer, &wire.Presence{Current: true, Asks: true})
		said := sentOf[*wire.Presence](s)
		last := said[len(said)-1]
		if last.Far == last.Current {
			t.Errorf("it should want batches exactly if it has caught up, and says %+v", last)
		}
		return last.Current
	}
	if answer(missed[0]) {
		t.Error("it says that it has caught up, though more old blocks wait")
	}
	if !answer(missed[1]) {
		t.Error("it says that it is behind, though no more blocks wait")
	}
}

func TestAValidatorThatIsFarBehindIsSentNoBatches(t *testing.T) {
	for name, last := range map[string]wire.Message{
		"far": &wire.Presence{Far: true}, "near again": &wire.Presence{}, "at work": nil,
	} {
		fleet := newFleet(2, 4)
		s := voting(t, fleet, follower(fleet, 0))
		below := s.grids.Current.Source(s.config.Self, 1)
		if last == nil {
			_, last = s.proposal(s.busy(1), 0)
		}
		s.hear(below, &wire.Presence{Far: true})
		s.hear(below, last)
		s.hear(s.proposal(s.busy(0), 0))
		if s.run(0); (timesSent[*wire.Proposal](s, below) == 0) != (name == "far") {
			t.Errorf("one that is %s is sent %d batches", name, timesSent[*wire.Proposal](s, below))
		}
	}
}
