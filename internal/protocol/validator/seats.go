package validator

import (
	"slices"

	"github.com/tidewater-ledger/tidewater/internal/protocol/validator/internal/committee"
	"github.com/tidewater-ledger/tidewater/internal/protocol/validator/internal/env"
	"github.com/tidewater-ledger/tidewater/internal/protocol/validator/internal/grid"
	"github.com/tidewater-ledger/tidewater/internal/protocol/validator/internal/mempool"
	"github.com/tidewater-ledger/tidewater/internal/protocol/wal"
	"github.com/tidewater-ledger/tidewater/internal/protocol/wire"
	"github.com/tidewater-ledger/tidewater/ledger"
	"github.com/tidewater-ledger/tidewater/proof"
)

// seats is this validator's place in a committee in each epoch that may order now. Around a change of epoch there are
// two, so that the new committees need not wait for the old epoch's last seal. A reserve has none.
type seats struct {
	parts   committee.Parts
	grids   *grid.Set
	members []*committee.Member // by epoch, ascending
}

// in returns the member that takes part in an instance, or nil.
func (s *seats) in(instance proof.Instance) *committee.Member {
	for _, m := range s.members {
		if m.Instance() == instance {
			return m
		}
	}
	return nil
}

// of returns the member in a grid's epoch, or nil.
func (s *seats) of(g *grid.Grid) *committee.Member {
	return s.in(proof.Instance{Committee: uint16(g.Self.Row), Term: g.Plan.Epoch})
}

func (s *seats) current() *committee.Member { return s.of(s.grids.Current) }

// update leaves the epochs that are over, and takes the seats of new ones.
func (s *seats) update(recovered *wal.Live) {
	s.members = slices.DeleteFunc(s.members, func(m *committee.Member) bool { return s.grids.Of(m.Instance().Term) == nil })
	for _, g := range s.grids.All() {
		if g.Self.Seated && s.of(g) == nil {
			s.members = append(s.members, committee.New(s.parts, g, recovered))
		}
	}
	s.tellPool()
}

func (s *seats) tellPool() {
	var seat mempool.Seat
	if m := s.current(); m != nil {
		seat = mempool.Seat{Seated: true, Committee: int(m.Instance().Committee), Leader: m.Leader()}
	}
	s.parts.Pool.Sit(seat)
}

func (s *seats) setVoting(voting bool) {
	for _, m := range s.members {
		m.SetVoting(voting)
	}
}

func (s *seats) step(sealLeader ledger.ValidatorID) {
	s.tellPool()
	for i, m := range s.members {
		if i > 0 { // the next epoch's line was drawn before the last changes of view
			m.Inherit(s.members[i-1])
		}
		m.Step(sealLeader)
	}
}

func (s *seats) sealed(summary *env.Summary, recovered *wal.Live) {
	for _, m := range s.members {
		m.Sealed(summary)
	}
	s.update(recovered)
}

// doubted returns the leaders that seem to have missed a slot.
func (s *seats) doubted() (leaders []ledger.ValidatorID) {
	for _, m := range s.members {
		if id := m.Leader(); id != s.parts.Env.Self && !slices.Contains(leaders, id) && m.Doubts() {
			leaders = append(leaders, id)
		}
	}
	return leaders
}

// MayCommit implements seal.Committee.
func (s *seats) MayCommit(prepared proof.Statement) bool {
	m := s.in(prepared.Instance)
	return m == nil || m.MayCommit(prepared)
}

// Endorse implements seal.Committee.
func (s *seats) Endorse(closings proof.Closings, shown []wire.Prepared) bool {
	m := s.current()
	return m == nil || m.Endorse(closings, shown)
}
