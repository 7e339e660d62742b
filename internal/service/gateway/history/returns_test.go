package history

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/tidewater-ledger/tidewater/client"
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

// Lives end at drawn heights, and some leave a file damaged or lost, or are of a release that keeps no returns.
func TestReturnsOutlastTheHorizonOrAreCalledUnknown(t *testing.T) {
	for seed := range uint64(8) {
		f, dir, wanted := newFixture(10, seed), t.TempDir(), map[uint64][]Event{}
		troubled, flooded := seed%4 == 2, seed%4 == 3
		for range 160 {
			entries := make([]ledger.Entry, 300)
			for i := range entries {
				f.keys++
				p := f.random.IntN(10)
				entries[i] = testnet.Transfer(f.keys, fmt.Sprint("1:", p), fmt.Sprint("0:", f.random.IntN(10)), f.random.Int64N(2))
				if entries[i].Key = client.NewKey(); flooded || f.random.IntN(100) == 0 {
					entries[i].Returns = 1 + f.random.Uint64N(6)
				}
			}
			back := testnet.Transfer(0, fmt.Sprint("0:", f.random.IntN(10)), fmt.Sprint("1:", f.random.IntN(10)), 150)
			f.sealer.Seal(f.writers[0].Bundle(back), f.writers[1].Bundle(entries...)).Each(func(_ *ledger.Bundle, l *ledger.Logged) {
				if l.Returns != 0 && l.Outcome == ledger.Posted {
					wanted[l.Returns] = append(wanted[l.Returns], *l)
				}
			})
		}
		options, began := f.options(0), time.Now().Add(-time.Hour)
		options.Horizon, options.Pace.Records = time.Second, 400
		for height := 0; height < len(f.sealer.Blocks); {
			s, err := Open(dir, options)
			must(t, err)
			if troubled && f.random.IntN(4) == 0 {
				s.old.taken = 1 << 60
			}
			end := min(height+1+f.random.IntN(40), len(f.sealer.Blocks))
			for height = int(s.Cursor().Height); height < end; height++ {
				news := newsOf(f.sealer.Blocks[height])
				news.Cursor.Time = began.Add(time.Duration(height) * time.Second).UnixNano()
				must(t, errors.Join(s.Append(news), s.endSave(true)))
				if payment := 1 + f.random.Uint64N(6); height%4 == 0 {
					checkReturns(t, s, payment, wanted[payment])
				}
			}
			if !troubled && !flooded && s.ReturnsFloor() != 0 {
				t.Fatalf("seed %d: at height %d it has the returns only after %d", seed, height, s.ReturnsFloor())
			}
			floor, returnsFloor := s.Floor(), s.ReturnsFloor()
			must(t, s.Close())
			files, _ := filepath.Glob(filepath.Join(dir, returnsFolder, "*.part"))
			if troubled && len(files) > 0 {
				spoil(t, files[f.random.IntN(len(files))], f.random.IntN(2) == 0)
			}
			if kept := bytesIn(t, filepath.Join(dir, returnsFolder)); height == len(f.sealer.Blocks) &&
				(floor == 0 || len(files) > 30 || flooded && (returnsFloor == 0 || returnsFloor >= floor || kept > 2*bytesIn(t, dir))) {
				t.Errorf("seed %d: the floors are %d and %d, with %d files of %d bytes", seed, returnsFloor, floor, len(files), kept)
			}
		}
	}
}

// checkReturns allows a read to fail once for each damaged file.
func checkReturns(t *testing.T, s *Store, payment uint64, all []Event) {
	t.Helper()
	if events, through, _ := s.ReturnsOf(payment, 0); s.ReturnsFloor() > 0 && (len(events) > 0 || through > 0) {
		t.Fatalf("it answers from before %d", s.ReturnsFloor())
	}
	from := s.ReturnsFloor()
	var found []Event
	for after := from; after < s.Position(); {
		events, through, err := s.ReturnsOf(payment, after)
		if s.ReturnsFloor() > from {
			checkReturns(t, s, payment, all)
			return
		} else if err != nil || through <= after {
			t.Fatalf("after %d it has come to %d: %v", after, through, err)
		}
		found, after = append(found, events...), through
	}
	all = slices.DeleteFunc(slices.Clone(all), func(e Event) bool { return e.Position <= from || e.Position > s.Position() })
	if !slices.EqualFunc(found, all, func(a, b Event) bool {
		return a.Position == b.Position && a.From == b.From && a.To == b.To && a.Amount == b.Amount
	}) {
		t.Fatalf("after %d it gives %d returns, which differ from the log's %d", from, len(found), len(all))
	}
}

func spoil(t *testing.T, path string, lose bool) {
	data, err := os.ReadFile(path)
	must(t, errors.Join(err, os.Remove(path)))
	if data[5]++; !lose {
		must(t, os.WriteFile(path, data, 0o600))
	}
}

func bytesIn(t *testing.T, dir string) (size int64) {
	files, _ := filepath.Glob(filepath.Join(dir, "*.part"))
	for _, file := range files {
		info, err := os.Stat(file)
		must(t, err)
		size += info.Size()
	}
	return size
}
