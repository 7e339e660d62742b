package validator

import (
	"testing"
	"time"

	"github.com/tidewater-ledger/tidewater/ledger"
	"github.com/tidewater-ledger/tidewater/proof"
)

// These tests are about headers that keep the log's rounds away from the timetable.

// emptyHeader returns a block that passes every slot up to a round, as the seal's present leader would date it.
func (s *trial) emptyHeader(round uint64, at time.Time) *proof.Block {
	s.t.Helper()
	h := proof.Header{
		Height: s.state.Height() + 1, Previous: s.state.HeadHash(), Epoch: s.plan().Epoch,
		Round: round, Time: at.UnixNano(), Proposer: s.sealLeader(),
	}
	block, err := s.fleet.State.Execute(h, nil, nil)
	if err != nil {
		s.t.Fatal(err)
	}
	return block
}

// Each header comes in good time and leaves out nothing. But nothing is ordered either, and the epoch never ends.
func TestALeaderThatLeavesDueRoundsOpenIsDeposed(t *testing.T) {
	for rounds, blamed := range map[uint64]bool{0: true, 1: true, 4: false} {
		fleet := newFleet(2, 4)
		s := voting(t, fleet, follower(fleet, 0))
		for i := 0; i < 20 && s.vote(proof.Fleet, proof.Complaint) == nil; i++ {
			s.run(4 * s.params.Round)
			block := s.emptyHeader(s.round()+rounds, s.now)
			s.hear(s.draft(block))
			s.run(0)
			s.seal(&block.Header)
		}
		if complains := s.vote(proof.Fleet, proof.Complaint) != nil; complains != blamed {
			t.Errorf("with %d of every 4 rounds closed, it complains: %t", rounds, complains)
		}
	}
}

// A draft from beyond the skew moves no clock, and this validator may not even see it. If the seal moved none either,
// every round would be closed before its committees had proposed anything, and nobody would be blamed.
func TestARoundThatIsSealedIsDue(t *testing.T) {
	fleet := newFleet(2, 4)
	s := voting(t, fleet, follower(fleet, 0))
	at := s.now.Add(s.timing().Skew)
	s.replayed(s.emptyHeader(s.state.Epoch().RoundAt(s.params, at), at))
	if due := s.pace.Round(); due < s.round() {
		t.Errorf("round %d is sealed, and it thinks that only round %d is due", s.round(), due)
	}
}

// replayed has the validator fetch a block that the others have sealed without it.
func (s *trial) replayed(block *proof.Block) {
	s.t.Helper()
	block.Seal = *s.signed(block.Header.Statement(proof.Commit, 0))
	s.replay(block)
}

// The leader keeps each seal to itself until the fleet has turned to its successor, and then shows it.
func TestALeaderThatShowsItsSealOnlyAfterAViewChangeIsDeposed(t *testing.T) {
	fleet := newFleet(2, 4)
	s := voting(t, fleet, follower(fleet, 0))
	for range 8 {
		s.run(s.params.Round)
		block := s.emptyHeader(s.pace.Round(), s.now)
		s.hear(s.draft(block))
		s.certify(block.Header.Statement(proof.Prepare, 0))
		s.run(s.timing().Seal)
		s.certify(proof.Statement{Instance: s.instance(proof.Fleet), Phase: proof.Complaint, View: 2})
		s.certify(block.Header.Statement(proof.Commit, 0))
		if s.run(0); s.vote(proof.Fleet, proof.Complaint) != nil {
			return
		}
	}
	t.Error("it starts every height with the same patience")
}

// After a stall that outlasts an epoch whose plan was drawn already, the log is past that epoch's last round.
func TestAFailingHeightInAnEpochThatIsOverStopsNoLeader(t *testing.T) {
	const failures = 3
	for _, self := range newFleet(3, 4).Network.Roster.Fleet {
		fleet := newFleet(3, 4, inEpochsOf(40), func(g *ledger.Genesis) { g.Params.Window = 8 })
		s := voting(t, fleet, self)
		for fleet.State.Epoch().Next == nil {
			s.sealed(idle(fleet, 4))
		}
		beyond := fleet.State.Epoch().Next.LastRound + 5
		s.now = s.due(beyond)
		s.replayed(s.emptyHeader(beyond, s.now))
		if s.state.Epoch().SealLeaderAfter(failures) != self {
			continue
		}
		for n := range uint32(failures) {
			s.enterView(proof.Fleet, 2*(n+1))
		}
		if h := s.ownDraft().Header; h.Round < beyond {
			t.Errorf("its draft goes back to round %d", h.Round)
		}
		return
	}
	t.Fatal("nobody leads that view")
}
