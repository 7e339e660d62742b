package history

import "github.com/tidewater-ledger/tidewater/ledger"

// HeldStatement is AnchoredStatement for the money that an account's holds have set aside.
func (s *Store) HeldStatement(account uint32, after uint64, limit int, anchor Anchor) (Statement, error) {
	return s.AnchoredStatement(heldLists+account, after, limit, anchor)
}

// FirstHold returns the first hold with an undated key that is payable to the processor. Different payers can use the same key.
func (s *Store) FirstHold(key ledger.Key) (hold Event, found bool, err error) {
	hold, _, err = s.first(keyList(key), 0, func(e *Event) bool { return e.Key == key })
	return hold, hold.Position != 0, err
}

// End returns the event that ended a hold, searching after a position. If there is none yet its Position is zero, and the
// next search can begin after through.
func (s *Store) End(hold, after uint64) (end Event, through uint64, err error) {
	return s.first(endList(hold), max(hold, after), func(e *Event) bool { return e.Hold.Position == hold })
}

func (s *Store) first(list, after uint64, wanted func(*Event) bool) (first Event, through uint64, err error) {
	v := s.view()
	for page := (Statement{Through: max(after, v.floor.Position), More: true}); page.More; through = page.Through {
		page, err = s.statement(&v, list, page.Through, 1)
		if err != nil {
			return Event{}, after, err
		}
		if len(page.Lines) > 0 && wanted(&page.Lines[0].Event) {
			return page.Lines[0].Event, page.Through, nil
		}
	}
	return Event{}, through, nil
}
