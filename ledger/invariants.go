package ledger

import (
	"errors"
	"fmt"
)

// After every bundle, and whatever has been taken back, a State keeps these invariants:
//
//  1. No balance is negative, but for as many of ClosedBalance as a book has closed accounts. No hold is from or to one of those,
//     and every open hold has a positive amount.
//  2. Money is conserved: the books' totals and holds add up to Books.Outstanding, which only the authority changes.
//  3. A book has as many balances as accounts, and its Total is their sum.
//  4. A book's OpenHolds and Held are the number and the sum of the open holds on its accounts.
//  5. The holds are in order of position, none is beyond the last position, and the table's indexes agree with its list.
//
// No entry can break one, since an entry that would is rejected. So a broken invariant means a defect in this program,
// or memory or a disk that has failed. Execution is the same everywhere, so a defect would be sealed by all: the only
// defence is to stop before voting.

// ErrBroken marks a state that does not keep its invariants.
var ErrBroken = errors.New("an invariant of the ledger is broken")

func broken(format string, args ...any) error {
	return fmt.Errorf("%w: %s", ErrBroken, fmt.Sprintf(format, args...))
}

// books returns the books that go with the balances and holds.
func (s *State) books() *Books {
	if s.draft != nil {
		return s.draft
	}
	return s.Sealed
}

// Check tests the invariants as far as that takes no pass over accounts or holds. Of the balances it covers those that
// execution has loaded so far.
func (s *State) Check() error {
	books := s.books()
	if s.signs < 0 {
		return broken("a balance or a hold was negative before position %d", books.Position+1)
	}
	if len(s.Balances) != len(books.Books) {
		return broken("there are %d books, and balances for %d", len(books.Books), len(s.Balances))
	}
	var money Money
	var holds int
	for i := range books.Books {
		book := &books.Books[i]
		if len(s.Balances[i]) != int(book.Accounts) {
			return broken("processor %d has %d accounts and %d balances", BookOwner(i), book.Accounts, len(s.Balances[i]))
		}
		if book.Total.Negative() || book.Held.Negative() || (book.OpenHolds == 0) != (book.Held == Money{}) {
			return broken("processor %d has %s, and %s in %d holds", BookOwner(i), book.Total, book.Held, book.OpenHolds)
		}
		money, holds = money.Plus(book.Total).Plus(book.Held), holds+int(book.OpenHolds)
	}
	switch list := s.holds.list; {
	case money != books.Outstanding:
		return broken("at position %d the books have %s, but %s is outstanding", books.Position, money, books.Outstanding)
	case holds != len(list)-s.holds.ended:
		return broken("at position %d the books count %d holds, but %d are open", books.Position, holds, len(list)-s.holds.ended)
	case len(list) > 0 && list[len(list)-1].Position > books.Position:
		return broken("there is a hold beyond position %d", books.Position)
	}
	return nil
}

// CheckAll tests all of the invariants, by a pass over every account and hold.
func (s *State) CheckAll() error {
	if err := s.Check(); err != nil {
		return err
	}
	books := s.books()
	for i, balances := range s.Balances {
		var total Money
		closed := books.Books[i].Closed
		for first := 0; first < len(balances); first += summedTogether {
			stretch := balances[first:min(first+summedTogether, len(balances))]
			if sum, ok := quickSum(stretch); ok {
				total = total.Plus(sum)
				continue
			}
			for index, balance := range stretch {
				if balance == ClosedBalance && closed > 0 {
					closed--
					continue
				}
				if balance < 0 {
					return broken("account %s is overdrawn", Account{BookOwner(i), uint32(first + index)})
				}
				total.Add(balance)
			}
		}
		if closed > 0 {
			return broken("%d of the closed accounts of processor %d are open", closed, BookOwner(i))
		}
		if total != books.Books[i].Total {
			return broken("the accounts of processor %d add up to %s, and not %s", BookOwner(i), total, books.Books[i].Total)
		}
	}
	return s.checkHolds(books)
}

// summedTogether is so few balances that they are still in the cache if they must be looked at one by one.
const summedTogether = 1 << 14

// quickSum adds up a whole stretch in which no balance is negative. It reads the quarters side by side, since one core gets more from memory in four streams than in one.
func quickSum(stretch []int64) (sum Money, ok bool) {
	if len(stretch) != summedTogether {
		return sum, false
	}
	const quarter = summedTogether / 4
	var signs int64
	for i := range quarter {
		a, b, c, d := stretch[i], stretch[i+quarter], stretch[i+2*quarter], stretch[i+3*quarter]
		signs |= a | b | c | d
		sum = sum.Plus(Money{lo: uint64(a) + uint64(b)}).Plus(Money{lo: uint64(c) + uint64(d)})
	}
	return sum, signs >= 0
}

func (s *State) checkHolds(books *Books) error {
	t, recount := &s.holds, newHoldTable()
	recount.summed, recount.counted = t.summed, t.counted
	counted := make([]Book, len(books.Books))
	for i := range t.list {
		h := &t.list[i]
		switch {
		case t.find(h.Position) != i || i > 0 && h.Position <= t.list[i-1].Position ||
			(t.isOpen[i/64]>>(i%64)&1 == 1) != (h.endedAt == 0):
			return broken("the hold at position %d is out of its place", h.Position)
		case h.endedAt != 0:
			continue
		case h.Amount <= 0 || !books.Exists(h.From) || !books.Exists(h.To) || *s.balance(h.From)|*s.balance(h.To) < 0 || h.Until < t.due[i/holdPage]:
			return broken("the hold at position %d has a wrong amount, account or time", h.Position)
		}
		recount.count(&h.Hold, 1)
		counted[h.From.Processor.Book()].OpenHolds++
		counted[h.From.Processor.Book()].Held.Add(h.Amount)
	}
	for i := range t.list {
		from, to := t.list[i].From, t.list[i].To
		if t.held.get(from.number()) != recount.held.get(from.number()) || t.held.used != recount.held.used ||
			t.awaited.get(to.number()) != recount.awaited.get(to.number()) ||
			*t.between(from.Processor, to.Processor) != *recount.between(from.Processor, to.Processor) {
			return broken("the holds on account %s are miscounted", from)
		}
	}
	for i := range counted {
		if book := &books.Books[i]; book.OpenHolds != counted[i].OpenHolds || book.Held != counted[i].Held {
			return broken("the holds on processor %d do not add up to what its book says", BookOwner(i))
		}
	}
	return nil
}
