package bench

import (
	"errors"
	"fmt"
	"hash/maphash"

	"github.com/tidewater-ledger/tidewater/client"
	"github.com/tidewater-ledger/tidewater/ledger"
)

// Positions is a set of positions, at about a bit for each where they are dense.
type Positions struct {
	pages map[uint64]*[pageWords]uint64
}

const pageWords = 64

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

// checker finds the answers that contradict others.
type checker struct {
	positions Positions
	// answers maps a 64-bit hash of each processor's key to its position and outcome. It is nil if keys
	// never repeat. Among 30 million keys, two collide, and raise a false alarm, once in 40,000 runs.
	answers map[uint64]uint64
	seed    maphash.Seed
}

func newChecker(repeats bool) *checker {
	c := &checker{positions: Positions{pages: map[uint64]*[pageWords]uint64{}}, seed: maphash.MakeSeed()}
	if repeats {
		c.answers = map[uint64]uint64{}
	}
	return c
}

// check reports whether an answer is the first for its key, or what is wrong with it.
func (c *checker) check(a *answer) (first bool, err error) {
	switch {
	case a.Status == client.Conflict:
		return false, errors.New("was refused, because its key is logged with other contents")
	case a.Key != a.row.Key || a.Position == 0:
		return false, fmt.Errorf("was given position %d of key %v", a.Position, a.Key)
	}
	if c.answers != nil {
		type scoped struct {
			key       ledger.Key
			processor ledger.ProcessorID
		}
		name, given := maphash.Comparable(c.seed, scoped{a.Key, a.row.From.Processor}), a.Position<<8|uint64(a.Outcome)
		if earlier, repeated := c.answers[name]; repeated && earlier == given {
			return false, nil
		} else if repeated {
			return false, fmt.Errorf("was given position %d (%v), and then %d (%v)", earlier>>8, ledger.Outcome(earlier), a.Position, a.Outcome)
		}
		c.answers[name] = given
	}
	if c.positions.Has(a.Position) {
		return false, fmt.Errorf("was given position %d, as was another", a.Position)
	}
	c.positions.add(a.Position)
	return true, nil
}
