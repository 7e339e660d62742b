package history

import (
	"encoding/binary"

	"github.com/tidewater-ledger/tidewater/canon"
	"github.com/tidewater-ledger/tidewater/ledger"
)

// Holds are found by the index that statements use. Accounts are numbered below 2^28, and the numbers above are lists of
// other postings. A plain transfer is in none of them. Several holds may share a list, so a search compares the events.
const (
	heldLists   = 1 * ledger.MaxAccounts // by account: what its holds have set aside, as a running balance
	endLists    = 2 * ledger.MaxAccounts // by a hold's position: its end
	returnLists = 3 * ledger.MaxAccounts // by a payment's position: the transfers that name it in Returns
	keyLists    = 8 * ledger.MaxAccounts // by key: the holds that are payable to the processor
)

func endList(hold uint64) uint32 { return endLists + uint32(hold%ledger.MaxAccounts) }

// keyList uses a strong hash, since payers choose the keys.
func keyList(key ledger.Key) uint32 {
	sum := canon.Sum("key-list", key[:])
	return keyLists | binary.BigEndian.Uint32(sum[:])
}

// postHold appends the postings of an event that began or ended a hold.
func (s *Store) postHold(postings []posting, e *Event) []posting {
	e.HeldChanges(func(account ledger.Account, amount int64) {
		if account.Processor == s.processor {
			list := heldLists + account.Index
			postings = append(postings, posting{e.Position, s.balances.add(list, amount), list})
			s.sinceCopy++
		}
	})
	s.sinceCopy++ // for others' holds too, which change no balance here and yet must be forgotten in time
	if e.EndsHold() {
		return append(postings, posting{position: e.Position, account: endList(e.Hold.Position)})
	}
	if e.To.Processor == s.processor {
		return append(postings, posting{position: e.Position, account: keyList(e.Key)})
	}
	return postings
}

// HeldStatement is AnchoredStatement for the money that an account's holds have set aside.
func (s *Store) HeldStatement(account uint32, after uint64, limit int, anchor Anchor) (Statement, error) {
	return s.AnchoredStatement(heldLists+account, after, limit, anchor)
}

// FirstHold returns the first hold with a key that is payable to the processor. Different payers can use the same key.
// It searches every segment up to that hold's.
func (s *Store) FirstHold(key ledger.Key) (hold Event, found bool, err error) {
	hold, _, err = s.first(keyList(key), 0, func(e *Event) bool { return e.Key == key })
	return hold, hold.Position != 0, err
}

// End returns the event that ended a hold, searching after a position. If there is none yet its Position is zero, and the
// next search can begin after through.
func (s *Store) End(hold, after uint64) (end Event, through uint64, err error) {
	return s.first(endList(hold), max(hold, after), func(e *Event) bool { return e.Hold.Position == hold })
}

func (s *Store) first(list uint32, after uint64, wanted func(*Event) bool) (first Event, through uint64, err error) {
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
