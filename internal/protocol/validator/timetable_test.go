package validator

import (
	"testing"
	"time"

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
		for i := 0; i < 20 && !s.complains(); i++ {
			s.run(4 * s.params.Round)
			block := s.emptyHeader(s.round()+rounds, s.now)
			s.hear(s.draft(block))
			s.run(0)
			s.seal(&block.Header)
		}
		if complains := s.complains(); complains != blamed {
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
		if s.run(0); s.complains() {
			return
		}
	}
	t.Error("it starts every height with the same patience")
}

// Its rounds would be closed before their leaders had filled them, and no voter would hold a batch to miss.
func TestAHeaderIsNotPreparedBeforeItsRoundsAreOpenAndDue(t *testing.T) {
	for beyond, prepares := range map[uint64]bool{0: true, 1: false} {
		fleet := newFleet(2, 4)
		s := voting(t, fleet, follower(fleet, 0))
		round := s.pace.Gate() + beyond
		s.hear(s.draft(s.emptyHeader(round, s.due(round))))
		if s.run(s.params.Round); s.preparedHeader() {
			t.Errorf("it has prepared a header %v before its last round is due", s.due(round).Sub(s.now))
		}
		if s.run(s.due(round).Sub(s.now)); s.preparedHeader() != prepares {
			t.Errorf("with %d rounds beyond the gate, it prepares: %t", beyond, s.preparedHeader())
		}
	}
}

// A lying leader of the seal may leave the log's clock a whole skew ahead, where the least error of a clock holds up a voter.
func TestTheLogsClockComesRoundToItsLeaders(t *testing.T) {
	fleet := newFleet(1, 4)
	s := voting(t, fleet, fleet.State.Epoch().SealLeaderAfter(1))
	block := s.emptyHeader(s.round(), s.now.Add(s.timing().Skew/8))
	s.hear(s.draft(block))
	s.seal(&block.Header)
	s.enterSealView(2, nil)
	for range 300 {
		draft := s.ownDraft()
		s.run(s.params.Round / 4)
		s.seal(&draft.Header)
		s.sent = nil
	}
	if ahead := s.pace.Now().Sub(s.now); ahead > time.Millisecond {
		t.Errorf("after 300 of its own headers, the log's clock is %v ahead", ahead)
	}
}

func TestAJumpOfTheLogsClockLeavesTheNextRoundsTheirTime(t *testing.T) {
	fleet := newFleet(1, 4)
	s := voting(t, fleet, follower(fleet, 0))
	seal := func(dated time.Time) {
		block := s.emptyHeader(s.pace.Round(), dated)
		s.hear(s.draft(block))
		s.seal(&block.Header)
	}
	for range 8 {
		s.run(s.params.Round)
		seal(s.now)
	}
	next := s.pace.Round() + 2
	s.run(s.params.Round / 2)
	seal(s.now.Add(s.timing().Skew / 2))
	if late := s.now.Sub(s.pace.Due(next)); s.pace.Round() < next || late > 0 {
		t.Errorf("round %d is due, and round %d is %v late already", s.pace.Round(), next, late)
	}
}
