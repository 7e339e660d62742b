// Package spread brings every committee's batches to a validator, and passes them on to others.
//
// A batch goes from its leader to its row, and from each member down its column, without waiting for any vote. So
// everyone receives the log once, and on average sends it once. What does not come that way is fetched by digest.
package spread

import (
	"slices"

	"github.com/tidewater-ledger/tidewater/internal/protocol/validator/internal/env"
	"github.com/tidewater-ledger/tidewater/internal/protocol/validator/internal/grid"
	"github.com/tidewater-ledger/tidewater/internal/protocol/validator/internal/peers"
	"github.com/tidewater-ledger/tidewater/internal/protocol/validator/internal/slots"
	"github.com/tidewater-ledger/tidewater/internal/protocol/wire"
	"github.com/tidewater-ledger/tidewater/ledger"
	"github.com/tidewater-ledger/tidewater/proof"
)

// maxMisses is how many of a committee's batches in a row must be fetched before its source is dropped.
const maxMisses = 2

// Spreader is one validator's sources and subscribers.
type Spreader struct {
	env   *env.Env
	peers *peers.Peers
	grids *grid.Set
	slots *slots.Store

	routes []*routes // one for each grid
	wants  []*want
}

// routes is how batches come and go in one epoch.
type routes struct {
	grid       *grid.Grid
	committees []route
	// reviewed is the count of changes among peers at which the sources were last looked over, if they have been.
	reviewed    uint64
	hasReviewed bool
}

type route struct {
	source      ledger.ValidatorID
	misses      int
	subscribers []ledger.ValidatorID
}

// New starts with the usual routes of the present grids.
func New(e *env.Env, p *peers.Peers, grids *grid.Set, store *slots.Store) *Spreader {
	s := &Spreader{env: e, peers: p, grids: grids, slots: store}
	s.followGrids()
	return s
}

// Sealed forgets what a block has made useless.
func (s *Spreader) Sealed(*env.Summary) {
	s.wants = slices.DeleteFunc(s.wants, func(w *want) bool { return w.Committee == proof.Fleet || w.Sequence <= s.env.Round() })
	s.followGrids()
}

func (s *Spreader) followGrids() {
	s.routes = slices.DeleteFunc(s.routes, func(r *routes) bool { return s.grids.Of(r.grid.Plan.Epoch) == nil })
	for _, g := range s.grids.All()[len(s.routes):] {
		r := &routes{grid: g, committees: make([]route, len(g.Rows))}
		for c := range r.committees {
			r.committees[c].source = g.Source(s.env.Self, c)
			for _, id := range g.Column {
				if !g.Sits(id, c) && g.Source(id, c) == s.env.Self {
					r.committees[c].subscribers = append(r.committees[c].subscribers, id)
				}
			}
		}
		s.routes = append(s.routes, r)
	}
}

// route returns that of a committee in one of the grids.
func (s *Spreader) route(instance proof.Instance) *route {
	return &s.routes[instance.Term-s.routes[0].grid.Plan.Epoch].committees[instance.Committee]
}

// IsSource reports whether a validator is the one that passes a committee's batches here.
func (s *Spreader) IsSource(id ledger.ValidatorID, instance proof.Instance) bool {
	return s.route(instance).source == id
}

// Subscribers returns who gets a committee's batches from here.
func (s *Spreader) Subscribers(instance proof.Instance) []ledger.ValidatorID {
	return s.route(instance).subscribers
}

// OnProposal takes the proposal of a committee other than this validator's, for a slot in the window.
func (s *Spreader) OnProposal(from ledger.ValidatorID, m *wire.Proposal) error {
	g, r, c := s.grids.Of(m.Term), s.route(m.Instance), int(m.Committee)
	slot, known := s.slots.Get(m.Sequence, c), m.View == s.env.Log.Epoch().View(m.Instance)
	held := slot.Offer(m.View)
	switch {
	case m.Fragment != nil:
		return env.ErrMalformed
	case held != nil && held.Digest == m.Digest || slot.Full():
		return nil
	case from != r.source && (len(slot.Offers) > 0 || !known):
		return nil // any member can sign for some far view, and would have the whole fleet store junk
	}
	leader := g.Plan.Committees[c].Leader(m.View)
	if !s.slots.Fits(m.Batch, &m.Statement) || !s.env.SignedBy(leader, &m.Statement, m.Signature) {
		return env.ErrMalformed
	}
	if held != nil {
		s.env.Accuse(env.Rivals(leader, held, m))
		return nil
	}
	s.slots.Offer(m, known)
	if from == r.source {
		r.misses = 0
	}
	for _, id := range r.subscribers {
		if id != from {
			s.env.Send(id, m)
		}
	}
	return nil
}

// OnSubscribe starts or stops passing a committee's batches to a validator. Only a member takes on strangers.
func (s *Spreader) OnSubscribe(from ledger.ValidatorID, m *wire.Subscribe) {
	g, r, c := s.grids.Of(m.Term), s.route(m.Instance), int(m.Committee)
	r.subscribers = slices.DeleteFunc(r.subscribers, func(id ledger.ValidatorID) bool { return id == from })
	welcome := g.Sits(s.env.Self, c) || slices.Contains(g.Column, from) && g.Source(from, c) == s.env.Self
	if m.On && welcome && len(r.subscribers) < 3*len(g.Column)+8 {
		r.subscribers = append(r.subscribers, from)
	}
}

// ReviewSources replaces the sources that are gone or have served badly, and returns to the usual ones when it can.
// It returns whether any has changed.
func (s *Spreader) ReviewSources() (changed bool) {
	for _, r := range s.routes {
		if r.hasReviewed && r.reviewed == s.peers.Changes() {
			continue
		}
		r.reviewed, r.hasReviewed = s.peers.Changes(), true
		for c := range r.committees {
			old := r.committees[c].source
			if r.grid.Sits(s.env.Self, c) {
				continue
			}
			if best := s.bestSource(r.grid, c, old); best != old {
				s.changeSource(proof.Instance{Committee: uint16(c), Term: r.grid.Plan.Epoch}, best)
				changed = true
			}
		}
	}
	return changed
}

func (s *Spreader) bestSource(g *grid.Grid, committee int, old ledger.ValidatorID) ledger.ValidatorID {
	for _, id := range [...]ledger.ValidatorID{g.Source(s.env.Self, committee), g.ColumnMember(committee), old} {
		if s.peers.Serves(id) {
			return id
		}
	}
	other := s.peers.Choose(g.Plan.Committees[committee].Members, old)
	if s.peers.Serves(other) || s.peers.Away(old) && !s.peers.Away(other) {
		return other
	}
	return old
}

func (s *Spreader) changeSource(instance proof.Instance, source ledger.ValidatorID) {
	r := s.route(instance)
	if s.peers.Connected(r.source) {
		s.env.Send(r.source, &wire.Subscribe{Instance: instance})
	}
	s.env.Send(source, &wire.Subscribe{Instance: instance, On: true})
	s.env.Event("source_changed", "committee %d: validator %d for %d", instance.Committee, source, r.source)
	r.source, r.misses = source, 0
}

// Sources returns all who pass batches here.
func (s *Spreader) Sources() (sources []ledger.ValidatorID) {
	for _, r := range s.routes {
		for c := range r.committees {
			sources = append(sources, r.committees[c].source)
		}
	}
	return sources
}
