package chain

import (
	"slices"

	"github.com/tidewater-ledger/tidewater/ledger"
)

// The merged order is fixed in advance, and nearly every header that is executed is sealed. So a validator executes the
// next block's batches while the fleet is still voting on this one, and a header finds most of its work done. These
// guesses affect only speed: what was wrong is taken back.

// ahead is the state as it will be if the open block is sealed.
type ahead struct {
	state       State
	done        Committed // without its votes
	sealedBooks *ledger.Books
}

// working returns the state on which the next batch would be anticipated.
func (s *State) working() *State {
	if s.ahead != nil {
		return &s.ahead.state
	}
	return s
}

// GoAhead does the work of committing the open block, so that batches can be anticipated on top of it. No accessor
// shows any difference. It returns whether it did anything.
func (s *State) GoAhead() bool {
	if s.open == nil || s.ahead != nil {
		return false
	}
	s.hashChunks()
	a := &ahead{state: *s, sealedBooks: s.Books()}
	a.state.recent = slices.Clone(s.recent)
	if s.scan != nil {
		scan := *s.scan // it only appends to what it has hashed
		a.state.scan = &scan
	}
	a.done = a.state.commit(s.accounts.CommitTentatively)
	s.ahead = a
	return true
}

// Anticipated returns the last round that is executed under a header, and the last batch that has been anticipated
// after it, if any. It returns false if no batch can be anticipated now.
func (s *State) Anticipated() (round uint64, last *ledger.Batch, ok bool) {
	w := s.working()
	if n := len(w.applied); n > 0 {
		last = w.applied[n-1].Batch
	}
	return w.epoch.Round, last, w.open == nil
}

// Anticipate executes a whole batch in the hope that it is the next of the next block. A batch without bundles changes
// no account, so it is ignored: a stalled committee proposes one at every turn, and may have it fenced.
//
// The header's time is not known yet, so the batch is executed at the earliest that it can be, which is when its round
// is due. That guess is wrong only if a deadline or a hold's end that the batch depends on falls between the two.
func (s *State) Anticipate(batch *ledger.Batch) {
	w := s.working()
	if w.open != nil || len(batch.Bundles) == 0 {
		return
	}
	time := max(w.Time()+1, w.epoch.Due(w.Params(), batch.Round).UnixNano())
	if n := len(w.applied); n > 0 && w.applied[n-1].Batch.Round != batch.Round { // a header may end between the two
		w.accounts.Mark()
		w.marks = append(w.marks, n)
		w.accounts.Retime(time) // if it cannot move, no header can keep this round anyway
	}
	_ = w.applyBatch(batch, time) // only a missing payload is an error, and Execute would report it
}

// sliceBytes is about how much Approach executes at a time. That takes a millisecond or two.
const sliceBytes = 128 << 10

// Approach executes the next few batches of a header that has a time, up to the first that is nil. It returns false if that is
// all that it can do, or so little is left that Execute may as well follow at once.
func (s *State) Approach(batches []*ledger.Batch, time int64) (more bool) {
	if s.open != nil {
		s.undo()
	}
	batches = slices.DeleteFunc(slices.Clone(batches), func(b *ledger.Batch) bool { return b != nil && len(b.Bundles) == 0 })
	s.keepGuesses(batches, time)
	done := 0
	for _, batch := range batches[len(s.applied):] {
		if batch != nil && done >= sliceBytes {
			return true
		}
		if batch == nil || s.applyBatch(batch, time) != nil { // Execute would report the error
			break
		}
		done += batch.Size()
	}
	return false
}

// keepGuesses moves the anticipated rounds to the header's time. It takes them back from the first that is not exactly
// the beginning of batches, or that would have gone another way at that time.
func (s *State) keepGuesses(batches []*ledger.Batch, time int64) {
	right := 0
	for right < min(len(s.applied), len(batches)) && s.applied[right].Batch == batches[right] {
		right++
	}
	if len(s.applied) == 0 || right == len(s.applied) && s.accounts.Retime(time) {
		return
	}
	usable, _ := slices.BinarySearch(s.marks, right+1)
	usable = min(usable, s.accounts.MarksAdmitting(time))
	if usable == 0 {
		s.undo()
		return
	}
	s.accounts.Rewind(usable - 1)
	s.accounts.Retime(time)
	s.applied, s.marks = s.applied[:s.marks[usable-1]], s.marks[:usable-1]
}
