package ledger

import (
	"math/bits"

	"github.com/tidewater-ledger/tidewater/canon"
)

// HoldList is some holds, by position, and never changes. It refers to the table that it was taken from, since copying
// millions of holds would stop the log. Any goroutine may read it.
type HoldList struct {
	table []listed
	at    []uint32
}

// ListOf returns a list of some holds, which are by position.
func ListOf(holds []Hold) HoldList {
	l := HoldList{make([]listed, len(holds)), make([]uint32, len(holds))}
	for i := range holds {
		l.table[i].Hold, l.at[i] = holds[i], uint32(i)
	}
	return l
}

// Len returns how many holds there are.
func (l HoldList) Len() int { return len(l.at) }

// Cut returns up to n of the first holds, and the rest.
func (l HoldList) Cut(n int) (first, rest HoldList) {
	n = min(n, len(l.at))
	return HoldList{l.table, l.at[:n]}, HoldList{l.table, l.at[n:]}
}

// Copy returns the holds.
func (l HoldList) Copy() []Hold {
	holds := make([]Hold, len(l.at))
	for i, at := range l.at {
		holds[i] = l.table[at].Hold
	}
	return holds
}

// CodeUpTo codes the holds as a list of at most so many.
func (l *HoldList) CodeUpTo(c *canon.Codec, limit int) {
	canon.List(c, &l.at, limit, func(c *canon.Codec, at *uint32) {
		if c.Reading() {
			*at, l.table = uint32(len(l.table)), append(l.table, listed{})
		}
		l.table[*at].Code(c)
	})
}

// Positions yields those of the holds.
func (l HoldList) Positions(yield func(uint64) bool) {
	for _, at := range l.at {
		if !yield(l.table[at].Position) {
			return
		}
	}
}

// ListHolds returns the open holds. The draft must have no changes.
func (s *State) ListHolds() HoldList {
	t := &s.holds
	open := HoldList{t.lend(), make([]uint32, 0, len(t.list)-t.ended)}
	for i, word := range t.isOpen {
		for ; word != 0; word &= word - 1 {
			open.at = append(open.at, uint32(64*i+bits.TrailingZeros64(word)))
		}
	}
	return open
}

// ListHoldsByBook is ListHolds for the holds from or to each book's accounts.
func (s *State) ListHoldsByBook() []HoldList {
	t, lists, counts := &s.holds, make([]HoldList, len(s.Sealed.Books)), make([]uint32, MaxProcessors+1)
	for payer := range t.open {
		for payee, count := range t.open[payer] {
			if counts[payer] += count; payee != payer {
				counts[payee] += count
			}
		}
	}
	for book := range lists {
		lists[book] = HoldList{t.lend(), make([]uint32, 0, counts[book])}
	}
	for i := range t.list {
		if h := &t.list[i]; h.endedAt == 0 {
			payer, payee := &lists[h.From.Processor.Book()], &lists[h.To.Processor.Book()]
			if payer.at = append(payer.at, uint32(i)); payee != payer {
				payee.at = append(payee.at, uint32(i))
			}
		}
	}
	return lists
}

// lend returns the list, in which no hold will move from now on.
func (t *holdTable) lend() []listed {
	t.lent = true
	return t.list
}
