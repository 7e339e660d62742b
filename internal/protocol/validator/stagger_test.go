package validator

import (
	"slices"
	"testing"
	"time"

	"github.com/tidewater-ledger/tidewater/internal/lab/testnet"
	"github.com/tidewater-ledger/tidewater/internal/protocol/wire"
)

// prompt returns the leader of a busy committee that has long seen each round sealed as soon as it was due.
func prompt(t *testing.T) *trial {
	fleet := newFleet(4, 4)
	at := fleet.State.Epoch()
	c := 0
	if at.Plan.Committees[c].Leader(0) == at.SealLeader {
		c++
	}
	s := voting(t, fleet, at.Plan.Committees[c].Leader(0))
	for range 2 * fullCredit {
		s.open(3)
		s.sealed(testnet.Content{})
	}
	return s
}

// open runs until the next round to be sealed is due, and has some of the other committees send their batches.
func (s *trial) open(others int) {
	s.spread.busyUntil = s.sealedRound() + 3
	s.until(func() bool { return s.clock.last > s.sealedRound() })
	s.othersSend(s.sealedRound()+1, others)
}

func (s *trial) othersSend(round uint64, others int) {
	for i := range others {
		batch := s.batch((s.grid.self.row + 1 + i) % len(s.grid.rows))
		batch.Round = round
		s.hear(s.proposal(batch, 0))
	}
	s.run(0)
}

// until steps the validator at each of its own deadlines, and no more often, until something holds.
func (s *trial) until(done func() bool) {
	s.t.Helper()
	for end := s.now.Add(time.Minute); !done(); {
		if s.now.After(end) {
			s.t.Fatal("it never came to pass")
		}
		effects, _ := s.Step(latest(s.deadline, s.now.Add(10*time.Microsecond)))
		s.sent = slices.Concat(s.sent, effects.Send, effects.Cast)
	}
}

func (s *trial) proposed(round uint64) bool {
	return slices.ContainsFunc(s.sent, func(e wire.Envelope) bool {
		m, ok := e.Message.(*wire.Proposal)
		return ok && m.Sequence == round && m.Committee == s.lane.committee && m.Batch != nil
	})
}

// holds leaves a round unsealed, and returns for how long the leader puts off its batch for the round after.
func (s *trial) holds(others int) time.Duration {
	s.open(others)
	next := s.sealedRound() + 2
	s.until(func() bool { return s.proposed(next) })
	return s.now.Sub(s.spread.round(next).due).Truncate(time.Millisecond)
}

func TestALeaderWaitsHalfARoundForALateSeal(t *testing.T) {
	s := prompt(t)
	if held := s.holds(3); held != s.params.Round/2 {
		t.Errorf("it waited %v in a round of %v", held, s.params.Round)
	}
}

func TestALeaderStopsWaitingWhenTheSealComes(t *testing.T) {
	s := prompt(t)
	s.open(3)
	next := s.sealedRound() + 2
	s.until(func() bool { return s.clock.last == next })
	if s.run(0); s.proposed(next) {
		t.Fatal("it did not wait")
	}
	if s.sealed(testnet.Content{}); !s.proposed(next) {
		t.Error("it still waits")
	}
}

func TestFiveLateSealsEndTheWaiting(t *testing.T) {
	s := prompt(t)
	for late := range 6 {
		if held := s.holds(3); (held > 0) != (late < 5) {
			t.Errorf("after %d late seals it waited %v", late, held)
		}
		s.sealed(testnet.Content{})
	}
}

func TestNoLeaderWaitsForARoundThatLacksABatch(t *testing.T) {
	if held := prompt(t).holds(2); held > 0 {
		t.Errorf("it waited %v", held)
	}
}

// Batches that were put off look like a clock that is ahead, and correcting the clock must not renew the wait.
func TestTheWaitIsNotRenewedWhenTheClockIsCorrected(t *testing.T) {
	s := prompt(t)
	s.open(3)
	next := s.sealedRound() + 2
	s.lane.lead, s.clock.ahead = -s.params.Round/8, 2 // as after two staggered rounds
	s.until(func() bool { return s.clock.last == next })
	owed := s.spread.round(next).due.Add(-s.lane.lead)
	s.run(s.params.Round * 9 / 16)
	s.now = s.spread.round(next).due.Add(s.params.Round * 9 / 16)
	s.othersSend(next, 3)
	s.until(func() bool { return s.proposed(next) })
	if held := s.now.Sub(owed).Truncate(time.Millisecond); held > s.params.Round/2 {
		t.Errorf("it waited %v in a round of %v", held, s.params.Round)
	}
}
