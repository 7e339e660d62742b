package proof

import (
	"slices"
	"time"

	"github.com/tidewater-ledger/tidewater/canon"
	"github.com/tidewater-ledger/tidewater/ledger"
)

// Schedule says when the coming rounds are due, and who works in them. It is a function of the sealed log.
type Schedule struct {
	// Origin is when round 0 would have been due, by the log's clock, if the timetable had never slipped since. It is
	// zero before the first header, and only grows.
	Origin int64
	// Flight is how many rounds beyond the last sealed one are open.
	Flight uint8
	Plan   *Plan
	// Next is the plan of the following epoch. It is nil until it is drawn, some seconds before that begins.
	Next *Plan
	// Views has the highest view of each committee's ordered slots in this epoch, which says who leads it.
	Views []uint32
}

// Code implements canon.Value.
func (s *Schedule) Code(c *canon.Codec) {
	canon.U64(c, &s.Origin)
	canon.U8(c, &s.Flight)
	canon.Required(c, &s.Plan)
	canon.Optional(c, &s.Next)
	canon.List(c, &s.Views, ledger.MaxCommittees, canon.U32)
}

// Same reports whether two schedules of one log are equal.
func (s *Schedule) Same(other *Schedule) bool {
	return s.Origin == other.Origin && s.Flight == other.Flight && s.Plan.Epoch == other.Plan.Epoch &&
		(s.Next == nil) == (other.Next == nil) && slices.Equal(s.Views, other.Views)
}

// View returns the view that the log shows for a committee in this epoch or the next.
func (s *Schedule) View(instance Instance) uint32 {
	if instance.Term != s.Plan.Epoch {
		return 0
	}
	return s.Views[instance.Committee]
}

// Leader returns who leads a committee under one of the schedule's plans, as far as the log shows.
func (s *Schedule) Leader(plan *Plan, committee int) ledger.ValidatorID {
	return plan.Committees[committee].Leader(s.View(Instance{uint16(committee), plan.Epoch}))
}

// Hash is what headers carry.
func (s *Schedule) Hash() canon.Hash { return canon.SumOf("schedule", s) }

// Due returns when a round is due, by the log's clock.
func (s *Schedule) Due(params ledger.Params, round uint64) time.Time {
	return time.Unix(0, s.Origin).Add(time.Duration(round) * params.Round)
}

// RoundAt returns the last round that is due at a time of the log's clock.
func (s *Schedule) RoundAt(params ledger.Params, at time.Time) uint64 {
	if s.Origin == 0 {
		return 0
	}
	return uint64(max(at.Sub(time.Unix(0, s.Origin)), 0) / params.Round)
}

// Gate returns the last round that is open, given the last that is sealed. No leader fills a later slot, whatever the time.
func (s *Schedule) Gate(sealed uint64) uint64 { return min(sealed+uint64(s.Flight), s.LastPlanned()) }

// LastPlanned returns the last round for which PlanAt has a plan.
func (s *Schedule) LastPlanned() uint64 {
	if next := s.Early(); next != nil {
		return next.LastRound
	}
	return s.Plan.LastRound
}

// Early returns the next plan if its committees may begin before this epoch is sealed, or else nil. They may
// unless the roster changes, since a new validator's votes cannot be checked before then.
func (s *Schedule) Early() *Plan {
	if s.Next != nil && s.Next.Amendments == s.Plan.Amendments {
		return s.Next
	}
	return nil
}

// PlanAt returns the plan under which an unsealed round may be ordered now, or nil if there is none.
func (s *Schedule) PlanAt(round uint64) *Plan {
	if round <= s.Plan.LastRound {
		return s.Plan
	}
	if next := s.Early(); next != nil && round <= next.LastRound {
		return next
	}
	return nil
}

// Plan says who does what in an epoch. It never changes.
type Plan struct {
	Epoch                 uint64
	FirstRound, LastRound uint64
	// Amendments is how many have made the epoch's roster.
	Amendments uint32
	Committees []Committee
	// Reserves are in the fleet but have no seat. They follow the log and vote on seals.
	Reserves []ledger.ValidatorID
	// Succession is the order in which the fleet's members lead the seal.
	Succession []ledger.ValidatorID
}

// Committee is one committee's part of a plan.
type Committee struct {
	Members    []ledger.ValidatorID // by seat
	Succession []ledger.ValidatorID // the members, in the order in which they lead
}

// Leader returns who leads the committee in a view.
func (c *Committee) Leader(view uint32) ledger.ValidatorID {
	return c.Succession[view%uint32(len(c.Succession))]
}

// Code implements canon.Value.
func (p *Plan) Code(c *canon.Codec) {
	canon.U64(c, &p.Epoch)
	canon.U64(c, &p.FirstRound)
	canon.U64(c, &p.LastRound)
	canon.U32(c, &p.Amendments)
	canon.List(c, &p.Committees, ledger.MaxCommittees, func(c *canon.Codec, committee *Committee) {
		CodeIDs(c, &committee.Members)
		CodeIDs(c, &committee.Succession)
	})
	CodeIDs(c, &p.Reserves)
	CodeIDs(c, &p.Succession)
}

// SealViews is how many views of the seal make one leader's turn: a first try at each height, and a second.
const SealViews = 2

// Turn returns the first view of the turn that a view of the seal belongs to.
func Turn(view uint32) uint32 { return view - view%SealViews }

// SealLeader returns who leads a view of the seal.
func (p *Plan) SealLeader(view uint32) ledger.ValidatorID {
	return p.Succession[view/SealViews%uint32(len(p.Succession))]
}

// Lacking returns those of some committees that have no quorum among a set of the fleet's seats.
func (p *Plan) Lacking(fleet Group, among Committees, signers Signers) (lacking Committees) {
	for c := range among.All() {
		if c >= len(p.Committees) || !fleet.IncludesQuorumOf(p.Committees[c].Members, signers) {
			lacking = lacking.With(c)
		}
	}
	return lacking
}
