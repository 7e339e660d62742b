package history

import (
	"errors"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/tidewater-ledger/tidewater/internal/lab/testnet"
	"github.com/tidewater-ledger/tidewater/ledger"
)

func TestOnlyHoldsOutlastTheHorizon(t *testing.T) {
	const blocks = 400
	f, dir := newFixture(100, 1), t.TempDir()
	var holds []Event
	ends, due := map[uint64]uint64{}, map[int][]ledger.Entry{}
	for block := range blocks {
		entries := make([]ledger.Entry, 100)
		for i := range entries {
			f.keys++
			if entries[i] = testnet.Transfer(f.keys, "1:0", "0:0", 1); i < 2 {
				entries[i].HoldUntil = testnet.Start.Add(time.Hour).UnixNano()
			}
			entries[i].From.Index = uint32(i)
		}
		entries[0].Key = ledger.DatedKey(testnet.Start, entries[0].Key)
		answers := f.writers[0].Bundle(append(due[block], ledger.Entry{Kind: ledger.Open})...)
		f.sealer.Seal(f.writers[1].Bundle(entries...), answers).Each(func(_ *ledger.Bundle, l *ledger.Logged) {
			if l.Outcome == ledger.Held {
				at := block + 1 + f.random.IntN(60)
				holds, due[at] = append(holds, *l), append(due[at], ledger.Entry{Kind: ledger.Accept, Resolves: l.Position})
			} else if l.EndsHold() {
				ends[l.Hold.Position] = l.Position
			}
		})
	}
	options := f.options(0)
	options.Horizon, options.KeepUndated, options.Pace.Records = time.Second, true, 1000
	s, err := Open(dir, options)
	must(t, err)
	f.feedPatiently(t, s)
	must(t, s.Close())
	s, err = Open(dir, options)
	if must(t, err); s.Cursor().Height != f.sealer.State.Height() || s.Floor() < s.Cursor().Position/2 || len(holds) != 2*blocks {
		t.Fatalf("of %d holds, it has those at positions %d to %d", len(holds), s.Floor(), s.Cursor().Position)
	}
	f.sealer.Seal()
	f.feedPatiently(t, s)

	var thinnedUpTo uint64
	var surplus int64
	for _, r := range s.next.runs {
		if r.thinned {
			thinnedUpTo, surplus = r.To.Position, surplus+r.postings
		}
	}
	marks, v := query{list: coveredList, limit: blocks}, s.view()
	must(t, s.search(&v, &marks))
	for _, mark := range marks.found {
		if mark.position <= thinnedUpTo {
			surplus--
		}
	}
	finds := func(want uint64, e Event, err error) {
		if old, forgotten := errors.AsType[*Forgotten](err); forgotten && want <= s.Floor() {
			e.Position, err = old.Position, nil
		}
		if e.Position != want || err != nil {
			t.Fatalf("position %d was found at %d: %v", want, e.Position, err)
		}
	}
	for _, hold := range holds {
		kept := []uint64{hold.Position, ends[hold.Position]}
		if _, dated := hold.Key.Date(); !dated {
			position, err := s.FirstHold(hold.Key, 0)
			finds(hold.Position, Event{Position: position}, err)
			kept = append(kept, hold.Position)
		}
		e, _, err := s.End(hold.Position, 0)
		finds(ends[hold.Position], e, err)
		for _, position := range kept {
			if 0 < position && position <= thinnedUpTo {
				surplus--
			}
		}
	}
	if must(t, s.Close()); surplus != 0 || thinnedUpTo < s.Floor()/2 {
		t.Errorf("it has thinned up to position %d of %d, and kept %d other postings", thinnedUpTo, s.Floor(), surplus)
	}

	must(t, os.RemoveAll(filepath.Join(dir, indexFolder)))
	s, err = Open(dir, options)
	if must(t, err); s.Cursor().Height != 0 {
		t.Error("it went on without its old holds")
	}
	must(t, s.Close())
}

func TestTheSearchForAForgottenEventNeedsNoSegment(t *testing.T) {
	f := newFixture(100, 1)
	for range 400 {
		entries := make([]ledger.Entry, 100)
		for i := range entries {
			f.keys++
			entries[i] = testnet.Transfer(f.keys, "1:0", "0:0", 1)
			entries[i].From.Index = uint32(i)
		}
		f.sealer.Seal(f.writers[1].Bundle(entries...))
	}
	options := f.options(0)
	options.Horizon, options.KeepUndated, options.Pace.Records = time.Second, true, 1000
	s, err := Open(t.TempDir(), options)
	must(t, err)
	defer s.Close()
	if f.feedPatiently(t, s); s.Floor() == 0 {
		t.Fatal("nothing was forgotten")
	}
	s.folder.Remove(partsOf(s.next.segments[:1])...) // as if that came just after the search had taken its view
	if _, found, err := s.Event(s.Floor()); found || err != nil {
		t.Errorf("the search gives %v and %v", found, err)
	}
}
