package bench

import (
	"errors"
	"fmt"
	"hash/maphash"
	"math/bits"
	"slices"

	"github.com/tidewater-ledger/tidewater/client"
	"github.com/tidewater-ledger/tidewater/internal/lab/bench/load"
	"github.com/tidewater-ledger/tidewater/ledger"
)

// Positions is a set of positions, at about a bit for each where they are dense.
type Positions struct {
	pages map[uint64]*[pageWords]uint64
}

const pageWords = 64

func newPositions() Positions { return Positions{pages: map[uint64]*[pageWords]uint64{}} }

// Has reports whether a position is in the set.
func (s *Positions) Has(position uint64) bool {
	page := s.pages[position/64/pageWords]
	return page != nil && page[position/64%pageWords]>>(position%64)&1 == 1
}

func (s *Positions) add(position uint64) {
	page := s.pages[position/64/pageWords]
	if page == nil {
		page = new([pageWords]uint64)
		s.pages[position/64/pageWords] = page
	}
	page[position/64%pageWords] |= 1 << (position % 64)
}

func (s *Positions) count() (n int) {
	for _, page := range s.pages {
		for _, word := range page {
			n += bits.OnesCount64(word)
		}
	}
	return n
}

// checker finds the answers that contradict others.
type checker struct {
	positions Positions
	// answers maps a 64-bit hash of each processor's key to its first answer. It is nil if keys
	// never repeat. Among 30 million keys, two collide, and raise a false alarm, once in 40,000 runs.
	answers map[uint64]firstAnswer
	seed    maphash.Seed
	// conflicts are judged at the end, since the row that holds the key may be answered later.
	conflicts []load.Row
}

type firstAnswer struct {
	given    uint64 // the position, above eight bits of outcome
	contents uint64 // a hash
}

// hashes returns the names of a row's key and of its contents.
func (c *checker) hashes(row *load.Row) (key, contents uint64) {
	named, paid := load.Row{Key: row.Key, From: ledger.Account{Processor: row.From.Processor}}, *row
	paid.At = 0
	return maphash.Comparable(c.seed, named), maphash.Comparable(c.seed, paid)
}

// unexplained returns the rows that were told of a conflict, though no other contents of this run took their key.
func (c *checker) unexplained() []load.Row {
	return slices.DeleteFunc(c.conflicts, func(row load.Row) bool {
		key, contents := c.hashes(&row)
		holder, taken := c.answers[key]
		return taken && holder.contents != contents
	})
}

func newChecker(repeats bool) *checker {
	c := &checker{positions: newPositions(), seed: maphash.MakeSeed()}
	if repeats {
		c.answers = map[uint64]firstAnswer{}
	}
	return c
}

// check reports whether an answer is the first for its key, or what is wrong with it.
func (c *checker) check(a *answer) (first bool, err error) {
	switch {
	case a.Status == client.Conflict:
		c.conflicts = append(c.conflicts, *a.row)
		return false, nil
	case a.Key != a.row.Key || a.Position == 0:
		return false, fmt.Errorf("was given position %d of key %v", a.Position, a.Key)
	}
	if c.answers != nil {
		key, contents := c.hashes(a.row)
		this := firstAnswer{a.Position<<8 | uint64(a.Outcome), contents}
		switch earlier, repeated := c.answers[key]; {
		case earlier == this:
			return false, nil
		case repeated && earlier.contents != contents:
			return false, errors.New("was committed, and so were other contents under its key")
		case repeated:
			return false, fmt.Errorf("was given position %d (%v), and then %d (%v)", earlier.given>>8, ledger.Outcome(earlier.given), a.Position, a.Outcome)
		}
		c.answers[key] = this
	}
	if c.positions.Has(a.Position) {
		return false, fmt.Errorf("was given position %d, as was another", a.Position)
	}
	c.positions.add(a.Position)
	return true, nil
}
