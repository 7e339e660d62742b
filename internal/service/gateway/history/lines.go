package history

import (
	"fmt"
	"maps"
	"slices"

	"github.com/tidewater-ledger/tidewater/ledger"
)

// eventsInAPage bounds the work of one call of Lines, however few lines it finds.
const eventsInAPage = 1 << 17

// Selection chooses lines from the statements of a range of accounts.
type Selection struct {
	First, Last  uint32 // accounts, both included
	After, Until uint64 // the lines are above the one position, and not above the other
	Limit        int    // an event's two lines are never parted, so there may be one more
	OnlyDebits   bool
	// Anchors gives one for each account. It is called only if the history did not start at genesis.
	Anchors func(accounts []uint32) ([]Anchor, error)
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
	through, scanned := max(of.After, min(of.Until, v.Position)), 0
	err = v.scan(of.After, func(e *Event) bool {
		if e.Position > through {
			return false
		}
		e.Changes(func(a ledger.Account, change int64) {
			if a.Processor == s.processor && of.First <= a.Index && a.Index <= of.Last {
				lines = append(lines, AccountLine{Line{Event: *e, Change: change}, a.Index})
			}
		})
		if scanned++; len(lines) >= of.Limit || scanned == eventsInAPage {
			through = e.Position
		}
		return true
	})
	if err != nil {
		return nil, 0, s.failed(err)
	}

	unwanted := func(l AccountLine) bool { return of.OnlyDebits && l.Change > 0 }
	running := make(map[uint32]int64, len(lines))
	for i := range lines {
		line := &lines[i]
		if before, known := running[line.Account]; known {
			line.Balance = before + line.Change
		} else if unwanted(*line) {
			continue
		} else if line.Balance, err = s.balanceAfter(&v, line); err != nil {
			return nil, 0, err
		}
		running[line.Account] = line.Balance
	}
	if lines = slices.DeleteFunc(lines, unwanted); v.origin != 0 {
		err = s.anchor(&v, lines, slices.Collect(maps.Keys(running)), of.Anchors)
	}
	return lines, through, err
}

// balanceAfter finds a line's running balance in the index.
func (s *Store) balanceAfter(v *view, line *AccountLine) (int64, error) {
	q := query{list: uint64(line.Account), limit: 1, through: line.Position - 1}
	if err := s.search(v, &q); err != nil {
		return 0, err
	}
	if err := v.readable(line.Position - 1); err != nil { // it may be a later view
		return 0, err
	}
	if !q.full() || q.through != line.Position {
		return 0, fmt.Errorf("the index lacks position %d", line.Position)
	}
	return q.found[0].balance, nil
}

// anchor turns the running balances of some accounts' lines into true ones.
func (s *Store) anchor(v *view, lines []AccountLine, accounts []uint32, anchorsOf func([]uint32) ([]Anchor, error)) error {
	anchors, err := anchorsOf(accounts)
	if err != nil {
		return err
	}
	offsets := make(map[uint32]int64, len(accounts))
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
