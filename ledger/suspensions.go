package ledger

import (
	"encoding/json"
	"fmt"
	"strings"

	"github.com/tidewater-ledger/tidewater/canon"
)

// ProcessorSet has a bit for each ProcessorID.Book, from the lowest of the first byte on. Its last byte is not zero.
type ProcessorSet string

// Has reports whether a processor, or the authority, is in the set.
func (s ProcessorSet) Has(p ProcessorID) bool {
	return p.Book()/8 < len(s) && s[p.Book()/8]>>(p.Book()%8)&1 != 0
}

// MarshalJSON gives a list of IDs, since JSON's strings do not hold all bytes. The empty set stays an empty string.
func (s ProcessorSet) MarshalJSON() ([]byte, error) {
	if s == "" {
		return []byte(`""`), nil
	}
	var ids []ProcessorID
	for book := range 8 * len(s) {
		if s.Has(BookOwner(book)) {
			ids = append(ids, BookOwner(book))
		}
	}
	return json.Marshal(ids)
}

// UnmarshalJSON takes a list of IDs, or a string of the set's bytes.
func (s *ProcessorSet) UnmarshalJSON(text []byte) error {
	if json.Unmarshal(text, (*string)(s)) == nil {
		return nil
	}
	var ids []ProcessorID
	if err := json.Unmarshal(text, &ids); err != nil {
		return err
	}
	has := make([]bool, MaxProcessors+1)
	for _, p := range ids {
		if p.Book() >= len(has) {
			return fmt.Errorf("there is no processor %d", p)
		}
		has[p.Book()] = true
	}
	*s = setOfBooks(has)
	return nil
}

// AllSuspended returns those for whom Suspended holds.
func (r *Roster) AllSuspended() ProcessorSet { return setOfBooks(r.suspended) }

func setOfBooks(has []bool) ProcessorSet {
	bits := make([]byte, (len(has)+7)/8)
	for book, in := range has {
		if in {
			bits[book/8] |= 1 << (book % 8)
		}
	}
	return ProcessorSet(strings.TrimRight(string(bits), "\x00"))
}

// Standing tells a processor of suspensions, from protocol 6 on. They take effect as they are logged, but only their
// sender has that entry, and the roster follows an epoch later.
type Standing struct {
	Suspended ProcessorSet // the same in every tip
	// Changed is the position at which this processor was last suspended or reinstated, or zero if that was under an earlier protocol.
	Changed uint64
}

// Code implements canon.Value.
func (s *Standing) Code(c *canon.Codec) {
	bits := []byte(s.Suspended)
	if canon.Bytes(c, &bits, MaxProcessors/8+1); c.Reading() {
		s.Suspended = ProcessorSet(bits)
	}
	if canon.U64(c, &s.Changed); *s == (Standing{}) || strings.HasSuffix(string(s.Suspended), "\x00") {
		c.Fail("a tip's standing is empty, or padded")
	}
}

// noteSuspensions brings the tips up to date with the pending roster, which was amended at a position.
func (b *Books) noteSuspensions(position uint64) {
	if b.Roster.Protocol < Protocol6 {
		return
	}
	now := b.Pending.AllSuspended()
	for i := range b.Books {
		s, p := &b.Books[i].Standing, BookOwner(i)
		if s.Suspended.Has(p) != now.Has(p) {
			s.Changed = position
		}
		s.Suspended = now
	}
}
