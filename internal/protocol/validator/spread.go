package validator

import (
	"errors"
	"maps"
	"slices"
	"time"

	"github.com/tidewater-ledger/tidewater/canon"
	"github.com/tidewater-ledger/tidewater/internal/protocol/wal"
	"github.com/tidewater-ledger/tidewater/internal/protocol/wire"
	"github.com/tidewater-ledger/tidewater/ledger"
	"github.com/tidewater-ledger/tidewater/proof"
)

const (
	// maxOffers bounds the batches that one slot can make this validator hold unasked.
	maxOffers = 4
	// maxMisses is how many of a committee's batches in a row must be fetched before its source is dropped.
	maxMisses = 2
)

// spread is what this validator has of the epoch's unsealed rounds, and where it comes from.
type spread struct {
	committees int
	rounds     map[uint64]*round
	batches    map[canon.Hash]*ledger.Batch // by digest; all are in the journal
	busyUntil  uint64                       // the last round known to have a batch that is not empty
	fences     []int                        // by committee: how many of its last sealed slots in a row were fenced

	sources     []ledger.ValidatorID // by committee: who passes its batches here
	misses      []int
	review      bool                 // a source may be gone
	subscribers []ledger.ValidatorID // who gets this committee's batches from here
	wants       []*want

	uncheckedBundles []*ledger.Bundle // held, and waiting to have their signatures checked together
	bundlesSince     time.Time        // since when
	unchecked        []offered        // foreign certificates that wait to be verified together
}

type round struct {
	due       time.Time // zero until then
	seen      time.Time // when a third of the committees had sent a batch
	third     time.Time // when a third of the slots were certified; known to the seal's leader
	sent      int       // committees counted for sawRound
	previewed int       // slots that were certified at the last preview
	slots     []slot

	lastBatch time.Time
}

type slot struct {
	offers      []*wire.Proposal
	assembly    *assembly // for this validator's own committee
	counted     bool
	certificate *proof.Certificate // verified
	certifiedAt time.Time
	previewed   bool
	passedTo    []ledger.ValidatorID // the seal leaders that have been sent the certificate
}

// offer returns the proposal of a view that has been recorded, or nil.
func (s *slot) offer(view uint32) *wire.Proposal {
	if i := slices.IndexFunc(s.offers, func(o *wire.Proposal) bool { return o.View == view }); i >= 0 {
		return s.offers[i]
	}
	return nil
}

// signed returns what a view's leader is known to have signed, if only by a shard, or nil.
func (s *slot) signed(view uint32) *wire.Proposal {
	if a := s.assembly; a != nil && a.view == view && a.own != nil {
		return a.own
	}
	return s.offer(view)
}

func (s *spread) round(number uint64) *round {
	if s.rounds[number] == nil {
		s.rounds[number] = &round{slots: make([]slot, s.committees)}
	}
	return s.rounds[number]
}

func (s *spread) slot(statement *proof.Statement) *slot {
	return &s.round(statement.Sequence).slots[statement.Committee]
}

func (v *Validator) newSpread() spread {
	committees := v.plan().Committees
	s := spread{
		committees: len(committees), rounds: map[uint64]*round{}, batches: map[canon.Hash]*ledger.Batch{},
		fences: make([]int, len(committees)), misses: make([]int, len(committees)), review: true,
	}
	for _, committee := range committees {
		s.sources = append(s.sources, committee.Members[v.grid.self.column])
	}
	if v.grid.self.seated {
		s.subscribers = slices.Clone(v.grid.column)
	}
	return s
}

// settle forgets the rounds that have been sealed.
func (s *spread) settle(sealed uint64) {
	maps.DeleteFunc(s.rounds, func(number uint64, _ *round) bool { return number <= sealed })
	maps.DeleteFunc(s.batches, func(_ canon.Hash, b *ledger.Batch) bool { return b.Round <= sealed })
	held := 0
	for _, batch := range s.batches {
		held += len(batch.Bundles)
	}
	s.uncheckedBundles = slices.DeleteFunc(s.uncheckedBundles, (*ledger.Bundle).Checked)
	s.uncheckedBundles = slices.Delete(s.uncheckedBundles, 0, max(0, len(s.uncheckedBundles)-held)) // those of batches that lost
	s.unchecked = slices.DeleteFunc(s.unchecked, func(o offered) bool { return o.Sequence <= sealed })
}

var errMalformed = errors.New("it is malformed")

// fits reports whether a batch is one that the statement's slot could hold, and has its digest.
func (v *Validator) fits(batch *ledger.Batch, s *proof.Statement) bool {
	if batch == nil {
		return s.Digest.IsZero()
	}
	return batch.Epoch == s.Term && batch.Round == s.Sequence && batch.Committee == s.Committee &&
		batch.Whole() && batch.Size() <= int(v.params.BatchBytes) && batch.Digest() == s.Digest
}

func (v *Validator) onProposal(from ledger.ValidatorID, m *wire.Proposal) error {
	c := int(m.Committee)
	if m.Committee == proof.Fleet || m.Sequence == 0 || m.Phase != proof.Prepare || !v.grid.sits(from, c) {
		return errMalformed
	}
	l, slot := v.lane, v.spread.slot(&m.Statement)
	own, leader := v.grid.sits(v.Self, c), v.plan().Committees[c].Leader(m.View)
	held := slot.offer(m.View)
	switch {
	case m.Shard != nil && !own:
		return errMalformed
	case m.Shard != nil && m.View == l.view && l.active:
		return v.onShard(from, m)
	case m.Shard == nil && held != nil && held.Digest == m.Digest:
		if own && from == leader && m.View == l.view {
			v.repeatVote(from, l.replica, proof.Prepare, m.Sequence)
			l.replica.Accept(m.Sequence, m.Digest) // in case it could not vote the first time
		}
		return nil
	case own && m.View < l.view:
		return nil
	case own && (m.View > l.view || !l.active):
		v.postpone(from, m)
		v.askView(from)
		return nil
	case !own && len(slot.offers) >= maxOffers:
		return nil
	case !own && from != v.spread.sources[c] && (len(slot.offers) > 0 || m.View != v.state.Epoch().Views[c]):
		return nil // any member can sign for some far view, and have the whole fleet store and execute junk
	}
	if !v.fits(m.Batch, &m.Statement) || !v.signedBy(leader, &m.Statement, m.Signature) {
		return errMalformed
	}
	switch first := slot.signed(m.View); {
	case first != nil && first.Digest != m.Digest:
		v.onRival(first, m)
	case own:
		v.onOwnProposal(m)
	default:
		v.record(from, m)
	}
	return nil
}

// onRival takes two proposals that one leader has signed for the same slot and view.
func (v *Validator) onRival(first, second *wire.Proposal) {
	c := int(first.Committee)
	v.accuse(v.plan().Committees[c].Leader(first.View), first.Statement, first.Signature, second.Statement, second.Signature)
	if v.grid.sits(v.Self, c) {
		v.lane.strikes.condemn()
	}
}

// record keeps a leader's proposal and its batch.
func (v *Validator) record(from ledger.ValidatorID, m *wire.Proposal) {
	c, r := int(m.Committee), v.spread.round(m.Sequence)
	slot := &r.slots[c]
	slot.offers = append(slot.offers, m)
	if m.Batch != nil && v.hold(m.Digest, m.Batch) && from == v.spread.sources[c] {
		v.spread.misses[c] = 0
	}
	// Any member can sign for some far view, so only a leader that is known to lead may move the clock.
	leads := m.View == v.state.Epoch().Views[c] || v.grid.sits(v.Self, c)
	if leads && !slot.counted && from != v.Self && !v.plan().Committees[c].Benched {
		slot.counted = true
		r.sent++
	}
	v.sawRound(m.Sequence, r.sent)
}

// hold keeps a batch until its round is sealed, and reports whether it is new.
func (v *Validator) hold(digest canon.Hash, batch *ledger.Batch) bool {
	if v.spread.batches[digest] != nil {
		return false
	}
	v.spread.batches[digest], v.spread.round(batch.Round).lastBatch = batch, v.now
	if len(v.spread.uncheckedBundles) == 0 {
		v.spread.bundlesSince = v.now
	}
	v.spread.uncheckedBundles = append(v.spread.uncheckedBundles, batch.Bundles...)
	v.save(&wal.Batch{Digest: digest, Batch: batch})
	if !batch.Empty() {
		v.spread.busyUntil = max(v.spread.busyUntil, batch.Round)
	}
	return true
}

func (v *Validator) onSubscribe(from ledger.ValidatorID, m *wire.Subscribe) {
	s := &v.spread
	s.subscribers = slices.DeleteFunc(s.subscribers, func(id ledger.ValidatorID) bool { return id == from })
	if m.On && v.lane != nil && len(s.subscribers) < 3*len(v.grid.column)+8 {
		s.subscribers = append(s.subscribers, from)
	}
}

// stepSpread replaces the sources that are gone or have served badly, and returns to the column when
// it can. While the whole fleet is starting, most peers are gone and there is nothing to choose.
func (v *Validator) stepSpread() {
	s := &v.spread
	if !s.review || !v.rejoin.current {
		return
	}
	s.review = false
	for c, source := range s.sources {
		members := v.plan().Committees[c].Members
		switch usual := members[v.grid.self.column]; {
		case v.grid.sits(v.Self, c):
		case source != usual && v.serves(usual):
			v.changeSource(c, usual)
		case !v.serves(source):
			if other := v.choose(members, source); v.serves(other) || v.gone(source) && !v.gone(other) {
				v.changeSource(c, other)
			}
		}
	}
}

func (v *Validator) changeSource(committee int, source ledger.ValidatorID) {
	s, epoch := &v.spread, v.plan().Epoch
	if old := s.sources[committee]; !v.peers.down[old] {
		v.send(old, &wire.Subscribe{Epoch: epoch})
	}
	v.send(source, &wire.Subscribe{Epoch: epoch, On: true})
	v.event("source_changed", "committee %d: validator %d for %d", committee, source, s.sources[committee])
	s.sources[committee], s.misses[committee] = source, 0
	v.announceNeighbours()
}
