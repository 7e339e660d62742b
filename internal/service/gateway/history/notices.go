package history

import (
	"errors"

	"github.com/tidewater-ledger/tidewater/ledger"
)

// The notices to the processor are among the keyLists, and so outlast the horizon with Options.KeepUndated.

func noticeList(e *ledger.Entry) uint64 {
	return keyLists + listOf((&ledger.Entry{From: e.From, To: e.To, Reference: e.Reference}).Append(nil))
}

// HasNotice reports whether the processor has got a notice with the accounts and the reference of an entry, after the event at a position.
func (s *Store) HasNotice(like *ledger.Entry, after uint64) (bool, error) {
	if at, err := s.NextNotice(like, after); at != 0 || err != nil || after >= s.Floor() {
		return at != 0, err
	}
	if at, err := s.firstAt(noticeList(like), after, false, isNoticeLike(like)); at != 0 || err != nil {
		return at != 0, err
	}
	return false, s.checkCovered(after)
}

// NextNotice returns the position of the first such notice that the processor has sent or got, or zero. It finds none beyond the horizon.
func (s *Store) NextNotice(like *ledger.Entry, after uint64) (uint64, error) {
	return s.firstAt(referenceList(like.Reference), after, true, isNoticeLike(like))
}

// FirstNotice returns the position of the first notice that the processor has got with the accounts and the reference of an entry, or zero.
func (s *Store) FirstNotice(like *ledger.Entry) (uint64, error) {
	return s.firstAt(noticeList(like), 0, false, isNoticeLike(like))
}

func isNoticeLike(like *ledger.Entry) func(*Event) bool {
	return func(e *Event) bool {
		return e.IsNotice() && e.From == like.From && e.To == like.To && e.Reference == like.Reference
	}
}

// firstAt is first for only the position. An event beyond the horizon cannot be examined, and counts as wanted unless it must be.
func (s *Store) firstAt(list, after uint64, examined bool, wanted func(*Event) bool) (uint64, error) {
	for {
		e, _, err := s.first(list, after, wanted)
		old, forgotten := errors.AsType[*Forgotten](err)
		if !forgotten {
			return e.Position, err
		} else if !examined {
			return old.Position, nil
		}
		after = max(old.Position, s.Floor())
	}
}
