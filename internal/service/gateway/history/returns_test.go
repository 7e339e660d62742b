package history

import (
	"fmt"
	"slices"
	"testing"

	"github.com/tidewater-ledger/tidewater/internal/lab/testnet"
	"github.com/tidewater-ledger/tidewater/ledger"
)

func TestReturnsAreFoundInTheTailAndInSegmentsOfEitherKind(t *testing.T) {
	f, wanted := newFixture(10, 1), map[uint64][]uint64{}
	f.seal(10, 20)
	for range 12 {
		entries := make([]ledger.Entry, 150)
		for i := range entries {
			f.keys++
			entries[i] = testnet.Transfer(f.keys, fmt.Sprint("1:", i%10), "0:1", 1)
			entries[i].Returns = f.random.Uint64N(3)
		}
		f.sealer.Seal(f.writers[1].Bundle(entries...)).Each(func(_ *ledger.Bundle, l *ledger.Logged) {
			if l.Returns != 0 && l.Outcome == ledger.Posted {
				wanted[l.Returns] = append(wanted[l.Returns], l.Position)
			}
		})
	}
	o := f.options(0)
	o.Pace.Records = 1700
	s, err := Open(t.TempDir(), o)
	must(t, err)
	defer s.Close()
	f.feed(t, s)
	must(t, s.endSave(true))
	if v := s.view(); len(v.segments) == 0 || len(v.postings) == 0 || len(wanted[1]) <= returnsAtOnce {
		t.Fatal("it lacks a segment, a tail or a second page, so the test shows nothing")
	}
	for _, listed := range []bool{true, false} {
		if !listed { // as in a folder from before there was an index
			must(t, s.stopMerges())
			s.replaceRuns(0, len(s.next.runs))
			must(t, s.restore(s.chain(), nil))
			f.feed(t, s)
		}
		for payment := range wanted {
			var found []uint64
			for after := payment; after < s.Position(); {
				var events []Event
				events, after, err = s.ReturnsOf(payment, after)
				must(t, err)
				for i := range events {
					found = append(found, events[i].Position)
				}
			}
			if !slices.Equal(found, wanted[payment]) {
				t.Errorf("listed %v: %d returns of %d were found, of %d", listed, len(found), payment, len(wanted[payment]))
			}
		}
	}
}
