package ledger

import (
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/tidewater-ledger/tidewater/canon"
)

// LeftOut says which numbers a restart order never gives out, since the lost blocks may have. Every order of protocol 7 or later has one.
type LeftOut struct {
	// Date is when the order was proposed, in Unix seconds. Positions and generations go on from beyond any that a log can have
	// reached by then, even one that an unknown order began.
	Date int64 `json:"date"`
	// Accounts is how many closed accounts each book gains, unless it is among the exceptions, which ascend.
	Accounts   uint32       `json:"accounts"`
	Exceptions []AccountGap `json:"exceptions,omitempty"`
}

// AccountGap is how many closed accounts one book gains.
type AccountGap struct {
	Processor ProcessorID `json:"processor"`
	Accounts  uint32      `json:"accounts"`
}

// Code implements canon.Value.
func (l *LeftOut) Code(c *canon.Codec) {
	canon.U64(c, &l.Date)
	canon.U32(c, &l.Accounts)
	canon.List(c, &l.Exceptions, MaxProcessors+1, func(c *canon.Codec, gap *AccountGap) {
		canon.U16(c, &gap.Processor)
		canon.U32(c, &gap.Accounts)
	})
}

// IsZero reports whether an amendment has no LeftOut.
func (l *LeftOut) IsZero() bool { return l.Date == 0 && l.Accounts == 0 && len(l.Exceptions) == 0 }

// AccountsOf returns the count for one book.
func (l *LeftOut) AccountsOf(p ProcessorID) uint32 {
	if i := slices.IndexFunc(l.Exceptions, func(gap AccountGap) bool { return gap.Processor == p }); i >= 0 {
		return l.Exceptions[i].Accounts
	}
	return l.Accounts
}

const (
	// FirstOrderDate is the start of 2027. No order with a date is older.
	FirstOrderDate = 1_798_761_600
	// lastOrderDate is a century later. Until then, positions stay below 2^53, which JavaScript counts exactly.
	lastOrderDate = FirstOrderDate + 100*365*24*3600
	// No log keeps up these rates from one order to the next. The positions that an order leaves out end at a multiple of the first.
	PositionsPerSecond, generationsPerSecond = 2_000_000, 64
)

// LeftOut returns that of the roster's last amendment, which is zero unless that is an order with a date.
func (r *Roster) LeftOut() *LeftOut {
	if len(r.Amendments) == 0 {
		return new(LeftOut)
	}
	return &r.Amendments[len(r.Amendments)-1].LeftOut
}

// LastOrderDate returns the date of the roster's last order, whether that is void or not, and at least FirstOrderDate.
func (r *Roster) LastOrderDate() int64 {
	if r.ordered == nil {
		return FirstOrderDate
	}
	return max(r.ordered.LeftOut().Date, FirstOrderDate)
}

// datedPositions returns how many positions the roster's order leaves out for its date. The kept log has those of its own last order.
func (r *Roster) datedPositions() uint64 {
	if r.LeftOut().IsZero() {
		return 0
	}
	return uint64(r.LeftOut().Date-r.After(int(r.Order().InForce)).LastOrderDate()) * PositionsPerSecond
}

// checkLeftOut judges a roster that an order is making.
func (r *Roster) checkLeftOut(a *Amendment) error {
	l, wanted := &a.LeftOut, r.Protocol >= Protocol7
	switch {
	case l.IsZero() == wanted:
		return fmt.Errorf("a restart order of protocol %d or later says what it leaves out, and an earlier one does not", Protocol7)
	case !wanted:
		return nil
	case l.Date < r.parent.LastOrderDate() || l.Date > lastOrderDate:
		return fmt.Errorf("a restart order cannot be dated %v", time.Unix(l.Date, 0).UTC())
	}
	for i, gap := range l.Exceptions {
		if gap.Processor.Book() > len(r.Processors) || i > 0 && gap.Processor <= l.Exceptions[i-1].Processor {
			return errors.New("a restart order leaves out accounts of a processor that does not exist, or names them out of order")
		}
	}
	return nil
}

// AccountsLeftOut returns how many closed accounts the roster's order gives a book, as far as that has room. The lost blocks had those of each
// void order too, and gave out numbers beyond them.
func (r *Roster) AccountsLeftOut(p ProcessorID) (count uint64) {
	for _, a := range r.Amendments[r.Order().InForce:] {
		count += uint64(a.LeftOut.AccountsOf(p))
	}
	return count
}

// leaveOutAccounts adds closed accounts to the draft's books. A payment to one is rejected, until its processor reopens it. They use no quota.
func (s *State) leaveOutAccounts(ordered *Roster) {
	for i := range s.draft.Books {
		book := &s.draft.Books[i]
		count := uint32(min(ordered.AccountsLeftOut(BookOwner(i)), uint64(MaxAccounts-book.Accounts)))
		if count == 0 {
			continue
		}
		book.Accounts, book.Closed = book.Accounts+count, book.Closed+count
		balances := append(make([]int64, 0, book.Accounts+book.Accounts/headroom), s.Balances[i]...)
		for range count {
			balances = append(balances, ClosedBalance)
		}
		s.Balances[i] = balances
	}
}
