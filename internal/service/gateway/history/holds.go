package history

import "github.com/tidewater-ledger/tidewater/ledger"

// HeldStatement is AnchoredStatement for the money that an account's holds have set aside.
func (s *Store) HeldStatement(account uint32, after uint64, limit int, anchor Anchor) (Statement, error) {
	return s.AnchoredStatement(heldLists+account, after, limit, anchor)
}

// OwnAnchors returns what an account can spend and what its holds have set aside, at the end of a history that has started at genesis.
func (s *Store) OwnAnchors(account uint32) (available, setAside Anchor, known bool) {
	s.applying.RLock()
	defer s.applying.RUnlock()
	v := s.view()
	return Anchor{v.Position, s.balances.get(account)}, Anchor{v.Position, s.balances.get(heldLists + account)}, v.proved && v.origin == 0
}

// firstHold is an answer of FirstHold. A payment's key is asked for several times, and only the first need search the older runs.
type firstHold struct {
	key      ledger.Key
	position uint64
	loads    int // as in a view
}

// recentHolds is more than the largest processor is paid in a second.
const recentHolds = 1 << 17

// FirstHold returns the position of the first hold with an undated key that is payable to the processor, or zero. Different payers can
// use the same key. The caller may know the position of one such hold, which is then not read.
func (s *Store) FirstHold(key ledger.Key, known uint64) (uint64, error) {
	list, v := keyList(key), s.view()
	recent := &s.firstHolds[list%recentHolds]
	if r := recent.Load(); r != nil && r.key == key && r.loads == v.loads && v.proved && r.position > v.floor.Position {
		return r.position, nil
	}
	hold, _, err := s.firstKnowing(list, 0, known, func(e *Event) bool { return e.Key == key })
	if hold.Position != 0 {
		recent.Store(&firstHold{key, hold.Position, v.loads})
	}
	return hold.Position, err
}

// End returns the event that ended a hold, searching after a position. If there is none yet its Position is zero, and the
// next search can begin after through.
func (s *Store) End(hold, after uint64) (end Event, through uint64, err error) {
	end, through, err = s.first(endList(hold), max(hold, after), func(e *Event) bool { return e.Hold.Position == hold })
	if end.Position != 0 || err != nil || hold > s.Floor() {
		return end, through, err
	}
	// The index has the end of each hold whose start it has. The runs of e0575b3 and before kept neither if its key had a date.
	start, err := s.firstAt(endList(hold), hold-1, false, func(*Event) bool { return true })
	if err == nil && start != hold {
		err = ErrNotIndexed
	}
	return end, through, err
}

// first returns the first event of a list that is wanted. If that is older than the horizon, and is known even so, the error is Forgotten.
func (s *Store) first(list, after uint64, wanted func(*Event) bool) (first Event, through uint64, err error) {
	return s.firstKnowing(list, after, 0, wanted)
}

// firstKnowing is first for a caller who knows that the event at some position is wanted. Of that one it gives only the position.
func (s *Store) firstKnowing(list, after, known uint64, wanted func(*Event) bool) (first Event, through uint64, err error) {
	v := s.view()
	if !v.proved {
		return Event{}, after, ErrRebuilding
	}
	if through = after; !s.keepUndated {
		through = max(after, v.floor.Position)
	}
	for {
		q := query{list: list, limit: 1, through: through}
		if err := s.search(&v, &q); err != nil {
			return Event{}, after, err
		}
		if through = q.through; !q.full() {
			return Event{}, through, nil
		}
		if through <= v.floor.Position {
			return Event{}, after, &Forgotten{through}
		}
		if through == known {
			return Event{Position: known}, through, nil
		}
		lines, err := s.lines(&v, q.found)
		if err != nil {
			if err = s.failed(err); s.keepUndated && through <= s.Floor() { // it was forgotten under the read
				err = &Forgotten{through}
			}
			return Event{}, after, err
		}
		if wanted(&lines[0].Event) {
			return lines[0].Event, through, nil
		}
	}
}
