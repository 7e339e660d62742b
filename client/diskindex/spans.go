package diskindex

import (
	"encoding/binary"
	"math"

	"github.com/tidewater-ledger/tidewater/canon"
	"github.com/tidewater-ledger/tidewater/ledger"
)

// Dates and serial numbers mostly rise, so a new key of those forms lies beyond all that an old table has, and that table costs it nothing.
type form int

const (
	dated form = iota
	number
	other
	forms
)

// rank is a key's place among those of its form.
type rank struct {
	form  form
	value uint64
}

func rankOf(key *ledger.Key) rank {
	if date, isDated := key.Date(); isDated {
		return rank{dated, uint64(date)}
	}
	if high := binary.BigEndian.Uint64(key[:]); high != 0 {
		return rank{other, high}
	}
	return rank{number, binary.BigEndian.Uint64(key[8:])}
}

// spans bound the ranks of a table's keys.
type spans [forms]struct{ least, greatest uint64 }

func emptySpans() *spans {
	s := new(spans)
	for i := range s {
		s[i].least = math.MaxUint64
	}
	return s
}

func (s *spans) add(r rank) {
	span := &s[r.form]
	span.least, span.greatest = min(span.least, r.value), max(span.greatest, r.value)
}

// mayHold is always true of nil, which stands for spans that are not known.
func (s *spans) mayHold(r rank) bool {
	return s == nil || s[r.form].least <= r.value && r.value <= s[r.form].greatest
}

// Code implements canon.Value.
func (s *spans) Code(c *canon.Codec) {
	for i := range s {
		canon.U64(c, &s[i].least)
		canon.U64(c, &s[i].greatest)
	}
}
