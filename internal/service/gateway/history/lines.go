package history

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"sort"

	"github.com/tidewater-ledger/tidewater/internal/runtime/logcache"
	"github.com/tidewater-ledger/tidewater/ledger"
)

// eventsInAPage bounds the work of one call of Lines, however few lines it finds.
const eventsInAPage = 1 << 17

// Selection chooses lines from the statements of a range of accounts.
type Selection struct {
	First, Last  uint32 // accounts, both included
	After, Until uint64 // the lines are above the one position, and not above the other
	Limit        int    // an event's two lines are never parted, so there may be one more
	Below        int64  // if not zero, only the lines that take an account below this amount
	// Anchors gives one for each account. With Below, it may drop credits. It is called only if the history did not start at genesis.
	Anchors func(accounts []uint32) ([]Anchor, error)
}

// omits reports whether Below rules out a change that has left a balance.
func (of *Selection) omits(change, balance int64) bool {
	return of.Below != 0 && (balance >= of.Below || balance-change < of.Below)
}

// AccountLine is a line of one among several accounts.
type AccountLine struct {
	Line
	Account uint32
}

// Lines returns the first lines of a selection by position, and the position up to which none is left out.
func (s *Store) Lines(of Selection) (lines []AccountLine, through uint64, err error) {
	v := s.view()
	if err := v.readable(of.After); err != nil {
		return nil, 0, err
	}
	through = max(of.After, min(of.Until, v.Position))
	runs := v.runs[sort.Search(len(v.runs), func(i int) bool { return v.runs[i].To.Position > of.After }):]
	inTail := len(runs) == 0
	if !inTail { // a page needs only one run
		through = min(through, runs[0].To.Position)
	}
	// The tail's postings are in the order of its events, so whoever keeps up with the log needs no search.
	tail, scanned := v.postings[sort.Search(len(v.postings), func(i int) bool { return v.postings[i].position > of.After }):], 0
	err = v.scan(of.After, func(e *Event) bool {
		if e.Position > through {
			return false
		}
		e.Changes(func(a ledger.Account, change int64) {
			if a.Processor != s.processor || a.Index < of.First || a.Index > of.Last {
				return
			}
			var balance int64
			if inTail {
				tail = tail[slices.IndexFunc(tail, func(p posting) bool { return p.position == e.Position && p.list == uint64(a.Index) }):]
				balance = tail[0].balance
			}
			if isTrue := inTail && v.origin == 0; !isTrue || !of.omits(change, balance) {
				lines = append(lines, AccountLine{Line{*e, change, balance}, a.Index})
			}
		})
		if scanned++; len(lines) >= of.Limit || scanned == eventsInAPage {
			through = e.Position
		}
		return true
	})
	if err = s.failed(err); err == nil && !inTail {
		lines, err = s.findBalances(runs[0], lines, bookmark{v.loads, of.First, of.Last, of.After}, through, of.Below != 0)
		if err != nil && runs[0].retired.Load() {
			return s.Lines(of)
		}
		err = s.failed(err)
	}
	if err == nil && v.origin != 0 {
		err = s.anchor(&v, lines, of.Anchors)
	}
	if err != nil {
		return nil, 0, err
	}
	return slices.DeleteFunc(lines, func(l AccountLine) bool { return of.omits(l.Change, l.Balance) }), through, nil
}

// findBalances gives running balances to the lines from a bookmark up to a position. With onlyDebits, it may drop the others.
func (s *Store) findBalances(in *run, lines []AccountLine, at bookmark, through uint64, onlyDebits bool) ([]AccountLine, error) {
	r, kept := s.takeReading(at)
	if kept {
		defer r.putBack()
	}
	found := lines[:0]
	err := in.read(func(reader *logcache.Reader, buffer *[]byte) error {
		for _, line := range lines {
			before, known := r.running[line.Account]
			switch {
			case known:
				line.Balance = before + line.Change
			case onlyDebits && line.Change >= 0:
				continue
			default:
				c, exists := in.seek(reader, buffer, posting{list: uint64(line.Account), position: line.Position})
				if !exists || c.list != uint64(line.Account) || c.position != line.Position {
					return cmp.Or(c.err, fmt.Errorf("the index lacks position %d", line.Position))
				}
				line.Balance = c.balance
			}
			found, r.running[line.Account] = append(found, line), line.Balance
		}
		at.position = through
		r.at = at
		return nil
	})
	return found, err
}

// anchor turns the running balances of some lines into true ones.
func (s *Store) anchor(v *view, lines []AccountLine, anchorsOf func([]uint32) ([]Anchor, error)) error {
	offsets := make(map[uint32]int64, len(lines))
	for i := range lines {
		offsets[lines[i].Account] = 0
	}
	accounts := slices.Collect(maps.Keys(offsets))
	anchors, err := anchorsOf(accounts)
	if err != nil {
		return err
	}
	for i, account := range accounts {
		offset, later, err := s.offset(account, anchors[i])
		if err != nil {
			return err
		} else if later.origin != v.origin {
			return ErrRebuilding
		}
		offsets[account] = offset
	}
	for i := range lines {
		lines[i].Balance += offsets[lines[i].Account]
	}
	return nil
}
