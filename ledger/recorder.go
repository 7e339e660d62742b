package ledger

import (
	"crypto/sha256"

	"github.com/tidewater-ledger/tidewater/canon"
)

// recorder makes the leaves and the steps of one bundle at a time, out of rows that have their outcomes.
type recorder struct {
	leaves  Leaves
	many    canon.Many
	steps   Steps
	strides strides
	// The bundle's result has so many of each before the next row.
	resolutions, attestations int
}

func (r *recorder) begin(b *Bundle, first uint64) {
	r.leaves.saltBundle(b, first)
	r.steps, r.resolutions, r.attestations = make(Steps, 0, b.Count), 0, 0
}

// add takes the bundle's next rows, and its result so far.
func (r *recorder) add(b *Bundle, rows []row, result *Result) {
	p, payload, first := b.ID.Processor, b.Payload, len(r.steps)
	r.steps = r.steps[:first+len(rows)]
	steps, salts := r.steps[first:][:len(rows)], r.leaves.salts[first*SaltSize:]
	for i := range rows {
		e := &rows[i]
		entry := e.in(payload)
		var leaf []byte
		switch size := leafStart + len(entry); {
		case e.Kind.Resolves() && e.Outcome.Succeeded() && r.resolutions < len(result.Resolutions):
			leaf = r.many.Next(size + HoldSize)
			result.Resolutions[r.resolutions].Hold.put((*[HoldSize]byte)(leaf[size:]))
			r.resolutions++
		case e.Kind == Attest && e.Outcome == Posted && r.attestations < len(result.Attestations):
			balance := canon.Encode(&result.Attestations[r.attestations].Balance)
			leaf = r.many.Next(size + len(balance))
			copy(leaf[size:], balance)
			r.attestations++
		default:
			leaf = r.many.Next(size)
		}
		putLeafStart((*[leafStart]byte)(leaf), e.Outcome, (*[SaltSize]byte)(salts[i*SaltSize:]), e.Position, p)
		copy(leaf[leafStart:], entry)
		steps[i] = e.step(p)
	}
}

// replay returns the hashes of the leaves of a bundle that has a result, and leaves its steps. The result may be false.
func (r *recorder) replay(b *Bundle, result *Result) []canon.Hash {
	r.begin(b, result.First)
	for rows := range r.strides.decided(b, result) {
		r.add(b, rows, result)
	}
	return r.many.Sums()
}

// executeAndRecord is executeAll, and then adds the bundle to the credits, sets the result's Entries, and returns any steps.
func (s *State) executeAndRecord(b *Bundle, result *Result) Steps {
	switch {
	case s.digests != nil:
		if s.executeAll(b, result, nil); len(s.applied) < len(s.digests.roots) {
			result.Entries = s.digests.roots[len(s.applied)]
		}
		return nil
	case !s.hasLeaves():
		s.executeAll(b, result, nil)
		result.EachWithoutText(b, s.creditWhole)
		return nil
	}
	s.recorder.begin(b, result.First)
	s.executeAll(b, result, &s.recorder)
	hashes := s.recorder.many.Sums()
	s.creditLeaves(hashes, s.recorder.steps)
	result.Entries = s.recorder.many.WideRoot(hashes)
	return s.recorder.steps
}

// creditLeaves adds a bundle's hashed leaves to the credits that they are among.
func (s *State) creditLeaves(hashes []canon.Hash, steps Steps) {
	for i := range hashes {
		for told := steps[i].told; told != 0; told = told.rest() {
			s.credited.Add(told.book(), &hashes[i])
		}
	}
}

// creditWhole adds an entry to the credits of those whom it notifies, under protocol 3, which has no leaves.
func (s *State) creditWhole(l *Logged) {
	l.Notifies(func(party ProcessorID) {
		credits := &s.credits[party.Book()]
		if credits.pending = l.AppendCredit(credits.pending); len(credits.pending) >= creditInstalment {
			credits.flush(&s.draft.Of(party).Tip)
		}
	})
}

// recordLapse adds a lapse, which is in no bundle, to the credits of those whom it notifies.
func (s *State) recordLapse(l *Logged) {
	switch {
	case s.digests != nil:
	case !s.hasLeaves():
		s.creditWhole(l)
	default:
		var room [2 * sha256.BlockSize]byte
		leaf := HashLeaf(l.AppendLeaf(room[:0], s.recorder.leaves.salt(l)))
		l.Notifies(func(party ProcessorID) { s.credited.Add(party.Book(), &leaf) })
	}
}
