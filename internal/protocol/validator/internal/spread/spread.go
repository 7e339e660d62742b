// Package spread brings every committee's batches to a validator, and passes them on to others.
//
// A batch goes from its leader to its row, and from each member down its column, without waiting for any vote. So
// everyone receives the log once, and on average sends it once. What does not come that way is fetched by digest.
package spread

import (
	"maps"
	"slices"

	"github.com/tidewater-ledger/tidewater/canon"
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
	missed map[canon.Hash]miss // unsealed batches that have been fetched
}

// miss is a source's failure to pass on a round's batch.
type miss struct {
	id    ledger.ValidatorID
	round uint64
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
	misses      int // sealed batches in a row that had to be fetched
	subscribers []ledger.ValidatorID
	// suppliers are the last two who had a batch that did not come by itself, the latest first.
	suppliers []ledger.ValidatorID
}

// New starts with the usual routes of the present grids.
func New(e *env.Env, p *peers.Peers, grids *grid.Set, store *slots.Store) *Spreader {
	s := &Spreader{env: e, peers: p, grids: grids, slots: store, missed: map[canon.Hash]miss{}}
	s.followGrids()
	return s
}

// Sealed judges sources by a block, and forgets what it has made useless. Only sealed batches count, so a source cannot
// clear its record with junk, and a leader of the seal cannot spoil it by naming batches that nobody was sent.
func (s *Spreader) Sealed(summary *env.Summary) {
	for i := range summary.Block.Slots {
		slot := &summary.Block.Slots[i]
		if !slot.HasBatch() || slices.Contains(slot.Members, s.env.Self) {
			continue
		}
		r := s.route(proof.Instance{Committee: slot.Committee, Term: summary.Block.Header.Epoch})
		switch source, missed := s.missed[slot.Digest]; {
		case !missed:
			r.misses = 0
		case source.id == r.source:
			if r.misses++; r.misses >= maxMisses {
				s.peers.Distrust(r.source)
			}
		}
	}
	maps.DeleteFunc(s.missed, func(_ canon.Hash, m miss) bool { return m.round <= s.env.Round() })
	s.ForgetWants()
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
	slot, view := s.slots.Get(m.Sequence, c), s.env.Log.Epoch().View(m.Instance)
	held, known := slot.Offer(m.View), m.View == view
	switch {
	case m.Fragment != nil:
		return env.ErrMalformed
	case held != nil && held.Digest == m.Digest || slot.Full():
		return nil
	case from != r.source && (len(slot.Offers) > 0 || !known):
		return nil // any member can sign for some far view, and would have the whole fleet store junk
	case !known && held == nil && slices.ContainsFunc(slot.Offers, func(o *wire.Proposal) bool { return o.View != view }):
		return nil // and so can a source, which gets one such offer for a slot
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
