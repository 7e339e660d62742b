package history

import (
	"fmt"
	"reflect"
	"testing"

	"github.com/tidewater-ledger/tidewater/internal/runtime/logcache"
)

func TestEventsAtManyPositionsAreThoseAtEach(t *testing.T) {
	f := newFixture(100, 1)
	s, err := Open(t.TempDir(), Options{Genesis: f.Genesis, Logger: quiet, Pace: logcache.Pace{Records: 500}})
	must(t, err)
	defer s.Close()
	for range 60 {
		f.seal(100, 200)
	}
	if f.feedPatiently(t, s); len(s.view().segments) < 2 {
		t.Fatal("too little is in files")
	}
	for range 100 {
		positions := make([]uint64, 1+f.random.IntN(1<<f.random.IntN(11)))
		for i := range positions {
			positions[i] = f.random.Uint64N(s.Position() + 50)
		}
		events, err := s.EventsAt(positions)
		must(t, err)
		for i, position := range positions {
			want, found, err := s.Event(position)
			if must(t, err); !found {
				want = Event{}
			}
			if !reflect.DeepEqual(events[i], want) {
				t.Fatalf("at %d it gives %+v, and not %+v", position, events[i], want)
			}
		}
	}
}

// Opening a file is most of a look-up, and all of it that allocates.
func TestAPageOfScatteredPositionsOpensFewFiles(t *testing.T) {
	f := newFixture(100, 1)
	s := f.open(t, t.TempDir())
	defer s.Close()
	for len(s.view().segments) == 0 {
		f.payIn(t, s)
		must(t, s.endSave(true))
	}
	must(t, s.stopMerges())
	positions := make([]uint64, 1024)
	for i := range positions {
		positions[i] = 1 + f.random.Uint64N(s.view().segments[0].To.Position)
	}
	allocations := testing.AllocsPerRun(5, func() {
		_, err := s.EventsAt(positions)
		must(t, err)
	})
	if allocations > float64(len(positions)/4) {
		t.Errorf("%d positions take %v allocations", len(positions), allocations)
	}
}

// BenchmarkEvent finds events at random among four million, as another processor's returns can make a gateway do.
func BenchmarkEvent(b *testing.B) {
	f := newFixture(agedAccounts, 1)
	s := f.open(b, b.TempDir())
	defer s.Close()
	for range 4_000_000 / agedBlock {
		f.payIn(b, s)
	}
	for b.Loop() {
		if _, found, err := s.Event(1 + f.random.Uint64N(s.Position())); !found || err != nil {
			b.Fatal(found, err)
		}
	}
}

// BenchmarkEventsAt finds a page of them, as the ends of holds need it. They are up to so many positions apart.
func BenchmarkEventsAt(b *testing.B) {
	f := newFixture(agedAccounts, 1)
	s := f.open(b, b.TempDir())
	defer s.Close()
	for range 4_000_000 / agedBlock {
		f.payIn(b, s)
	}
	for _, apart := range []uint64{1, 30, 3000} {
		b.Run(fmt.Sprint(apart), func(b *testing.B) {
			positions := make([]uint64, 1024)
			for b.Loop() {
				for i := range positions {
					positions[i] = 1 + uint64(i)*apart + f.random.Uint64N(apart)
				}
				_, err := s.EventsAt(positions)
				must(b, err)
			}
		})
	}
}
