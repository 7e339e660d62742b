package ledger

import (
	"hash"
	"slices"
)

// A validator executes bundles before it knows whether they will be sealed, so all of that work can be taken back:
// a whole draft, the end of one, or a commit that was only tentative. The bundles and their results are all the undo
// log that this needs.

// work is some executed bundles and the holds that lapsed after them.
type work struct {
	before   *Books
	applied  []applied
	lapsed   []Hold
	position uint64 // after them
	time     int64
}

// takeBack returns the balances and holds to what they were before the last work that has not been taken back.
func (s *State) takeBack(w work) {
	undo := func(l *Logged) {
		l.Changes(func(account Account, amount int64) { *s.balance(account) -= amount })
		if l.EndsHold() {
			s.holds.reopen(l.Hold.Position)
		}
	}
	for _, a := range w.applied {
		a.result.Each(a.bundle, undo)
	}
	EachLapse(w.lapsed, w.position, w.time, undo)
	s.holds.dropAfter(w.before.Position)
	s.Balances = s.Balances[:len(w.before.Books)]
	for i := range s.Balances {
		s.Balances[i] = s.Balances[i][:w.before.Books[i].Accounts]
	}
}

func (s *State) draftWork() work {
	return work{before: s.Sealed, applied: s.applied, lapsed: s.lapsed, position: s.draft.Position, time: s.clock.now}
}

// Undo returns to the sealed state.
func (s *State) Undo() {
	if s.draft != nil {
		s.takeBack(s.draftWork())
		s.draft = nil
		s.forget()
	}
}

// mark is a place in a draft to which it can be rewound.
type mark struct {
	books   *Books
	applied int
	credits []hash.Hash // by book
}

// Mark notes the present place in an unfinished draft. The draft's marks are numbered from 0.
func (s *State) Mark() {
	m := mark{applied: len(s.applied), credits: make([]hash.Hash, len(s.draft.Books))}
	for i := range s.draft.Books {
		s.credits[i].flush(&s.draft.Books[i].Tip)
		m.credits[i] = cloneHash(s.credits[i].hash)
	}
	m.books = s.draft.clone()
	clear(s.owned) // the mark now shares the draft's lists
	s.marks = append(s.marks, m)
}

func cloneHash(h hash.Hash) hash.Hash {
	if h == nil {
		return nil
	}
	clone, err := h.(hash.Cloner).Clone()
	if err != nil {
		panic(err) // SHA-256 can always be cloned
	}
	return clone
}

// Rewind takes an unfinished draft back to one of its marks, and forgets that mark and the later ones. The times to
// which the draft can be moved stay as narrow as they have become.
func (s *State) Rewind(number int) {
	m := s.marks[number]
	s.takeBack(work{before: m.books, applied: s.applied[m.applied:]})
	s.draft, s.applied, s.marks = m.books, s.applied[:m.applied], s.marks[:number]
	for i, stream := range m.credits {
		s.credits[i] = creditStream{pending: s.credits[i].pending[:0], hash: stream}
	}
	clear(s.owned)
}

// CommitTentatively is Commit, but can be reverted until it is confirmed. Only one commit can be tentative.
func (s *State) CommitTentatively() {
	w := s.draftWork()
	w.applied = slices.Clone(w.applied)
	s.tentative, s.Sealed, s.draft = &w, s.draft, nil
	s.forget()
}

// Confirm makes the tentative commit final. A draft that has begun on top of it stays.
func (s *State) Confirm() {
	s.tentative = nil
	if !s.holds.sparse() {
		return
	}
	// The draft may yet be taken back, so the holds that it has ended must outlive the compaction.
	ended := slices.Clone(s.lapsed)
	for _, a := range s.applied {
		for _, resolution := range a.result.Resolutions {
			ended = append(ended, resolution.Hold)
		}
	}
	for _, h := range ended {
		s.holds.reopen(h.Position)
	}
	s.holds.compact()
	for _, h := range ended {
		s.holds.end(s.holds.search(h.Position))
	}
}

// Revert undoes any draft, and then the tentative commit.
func (s *State) Revert() {
	s.Undo()
	s.takeBack(*s.tentative)
	s.Sealed, s.tentative = s.tentative.before, nil
}
