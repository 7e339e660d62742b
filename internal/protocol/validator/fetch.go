package validator

import (
	"slices"
	"time"

	"github.com/tidewater-ledger/tidewater/canon"
	"github.com/tidewater-ledger/tidewater/internal/protocol/wire"
	"github.com/tidewater-ledger/tidewater/ledger"
	"github.com/tidewater-ledger/tidewater/proof"
)

// want is a batch or header that a quorum has vouched for, and that this validator lacks.
type want struct {
	certificate *proof.Certificate
	holders     []ledger.ValidatorID // its signers
	asked       []ledger.ValidatorID
	tries       int
	next        time.Time
}

// need fetches what a certificate names, if it does not come by itself in a moment.
func (v *Validator) need(certificate *proof.Certificate) {
	if slices.ContainsFunc(v.spread.wants, func(w *want) bool { return w.certificate.Statement == certificate.Statement }) {
		return
	}
	w := &want{certificate: certificate, next: v.now}
	members := v.state.Roster().Fleet
	if c := certificate.Committee; c != proof.Fleet {
		if members = v.plan().Committees[c].Members; !v.gone(v.spread.sources[c]) {
			w.next = v.now.Add(v.Timing.Fetch)
		}
	}
	for seat := range certificate.Signers.Seats() {
		w.holders = append(w.holders, members[seat])
	}
	// A neighbour is connected already, which saves a handshake.
	near := slices.DeleteFunc(slices.Clone(w.holders), func(id ledger.ValidatorID) bool {
		_, found := slices.BinarySearch(v.grid.near, id)
		return !found
	})
	if len(near) > len(v.grid.near)/2 {
		w.holders = near
	}
	v.spread.wants = append(v.spread.wants, w)
}

// wanted looks a want up by its place as well as its digest. A draft's batches are asked for before its
// certificates are checked, and a false one may name a true digest for another slot.
func (v *Validator) wanted(committee uint16, sequence uint64, digest canon.Hash) *want {
	for _, w := range v.spread.wants {
		if c := w.certificate; c.Committee == committee && c.Sequence == sequence && c.Digest == digest {
			return w
		}
	}
	return nil
}

func (v *Validator) stepFetch() {
	s := &v.spread
	s.wants = slices.DeleteFunc(s.wants, func(w *want) bool {
		c := w.certificate
		if c.Committee == proof.Fleet {
			return c.Term <= v.state.Height() || v.seal.candidates[c.Digest] != nil
		}
		return c.Sequence <= v.sealedRound() || s.batches[c.Digest] != nil
	})
	for _, w := range s.wants {
		if !v.reached(w.next) {
			continue
		}
		m := &wire.Want{Digest: w.certificate.Digest}
		if len(w.asked) >= len(w.holders) {
			w.asked = nil
		}
		for range min(w.tries+1, 2) {
			w.asked = append(w.asked, v.choose(w.holders, w.asked...))
			v.send(w.asked[len(w.asked)-1], m)
		}
		// A captured committee may show its batch to the seal's leader alone, and so to some of the
		// fleet; whoever has voted for the header has it.
		if w.tries >= 2 {
			v.send(v.choose(v.grid.near), m)
			v.send(v.seal.leader(), m)
		}
		w.tries++
		w.next = v.after(v.Timing.Fetch << min(w.tries, 4))
	}
}

func (v *Validator) onWant(from ledger.ValidatorID, m *wire.Want) {
	if batch := v.spread.batches[m.Digest]; batch != nil {
		v.send(from, &wire.Found{Batch: batch})
		return
	}
	if c := v.seal.candidates[m.Digest]; c != nil {
		v.send(from, &wire.Found{Candidate: &c.Candidate})
		return
	}
	recent := v.state.Recent() // the asker may be a seal or two behind
	for _, block := range recent[max(0, len(recent)-2):] {
		for i := range block.Slots {
			if s := &block.Slots[i]; s.HasBatch() && s.Certificate.Digest == m.Digest && s.Batch.Whole() {
				v.send(from, &wire.Found{Batch: s.Batch})
				return
			}
		}
		if block.Seal.Digest == m.Digest {
			v.send(from, &wire.Found{Candidate: &wire.Candidate{Header: block.Header, Certificates: block.Certificates()}})
		}
	}
}

func (v *Validator) onFound(from ledger.ValidatorID, m *wire.Found) {
	if len(v.spread.wants) == 0 {
		return
	}
	if c := m.Candidate; c != nil && v.wanted(proof.Fleet, c.Header.Height, c.Header.Hash()) != nil && c.Certificates.Hash() == c.Header.Certificates {
		v.event("header_fetched", "height %d from validator %d", c.Header.Height, from)
		v.seal.add(c)
	}
	if m.Batch == nil {
		return
	}
	w := v.wanted(m.Batch.Committee, m.Batch.Round, m.Batch.Digest())
	if w == nil || w.certificate.Sequence <= v.sealedRound() || !v.fits(m.Batch, &w.certificate.Statement) ||
		!v.hold(w.certificate.Digest, m.Batch) {
		return
	}
	c, s := int(m.Batch.Committee), &v.spread
	v.event("batch_fetched", "committee %d, round %d from validator %d", c, m.Batch.Round, from)
	if s.misses[c]++; s.misses[c] >= maxMisses && v.grid.sits(from, c) && !v.grid.sits(v.Self, c) && from != s.sources[c] {
		v.distrust(s.sources[c])
		v.changeSource(c, from)
	}
}
