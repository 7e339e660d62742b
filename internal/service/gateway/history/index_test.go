package history

import (
	"errors"
	"math"
	"math/bits"
	"os"
	"path/filepath"
	"reflect"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/tidewater-ledger/tidewater/client"
	"github.com/tidewater-ledger/tidewater/internal/lab/harm"
	"github.com/tidewater-ledger/tidewater/internal/lab/testnet"
	"github.com/tidewater-ledger/tidewater/ledger"
)

// feedPatiently waits for every save and merge. Its cursors are dated in the past, as a horizon needs.
func (f *fixture) feedPatiently(t *testing.T, s *Store) {
	t.Helper()
	for _, block := range f.sealer.Blocks[s.Cursor().Height:] {
		news := newsOf(block)
		news.Cursor.Time -= testnet.Start.UnixNano()
		must(t, errors.Join(s.Append(news), s.endSave(true)))
		for must(t, s.tendIndex()); len(s.merges) > 0; must(t, s.tendIndex()) {
			<-s.merges[0].done
		}
	}
}

func TestARunOfAnySizeGivesBackItsPostings(t *testing.T) {
	f := newFixture(10, 1)
	s := f.open(t, t.TempDir())
	defer s.Close()
	var to client.Cursor
	to.Height, to.Position = 1, math.MaxUint64-1
	for _, size := range []int{0, 1, 2, 50, 52, 54, 56, 58, 60, 62, 64, 66, 68, 70, 500, 40_000} {
		postings, lists := make([]posting, size), map[uint64][]posting{math.MaxUint64: nil, 7: nil}
		for i := range postings {
			list := []uint64{0, f.random.Uint64N(300), f.random.Uint64()}[i%3]
			postings[i] = posting{list, uint64(i+1) << 20, int64(f.random.Uint64())}
			lists[list] = append(lists[list], postings[i])
		}
		r, err := s.indexOf(client.Cursor{}, to, 0, postings)
		must(t, err)
		for list, want := range lists {
			q := query{list: list, limit: size + 1}
			if skip := f.random.IntN(len(want) + 1); skip > 0 {
				q.through, want = want[skip-1].position, want[skip:]
			}
			if err := q.searchRuns(&view{runs: []*run{r}}); err != nil || !slices.Equal(q.found, want) {
				t.Fatalf("of %d postings, list %d gave %d and not %d: %v", size, list, len(q.found), len(want), err)
			}
		}
		s.retire(r)
	}
}

func TestHoldsAreFoundInFewFilesHoweverManySegmentsThereAre(t *testing.T) {
	f, dir := newFixture(40, 1), t.TempDir()
	for range 60 {
		f.seal(40, 100)
	}
	s := f.open(t, dir)
	defer s.Close()
	s.pace.Records = 50
	f.feedPatiently(t, s)
	if segments := len(s.next.segments); segments < 32 || len(s.next.runs) > bits.Len(uint(segments))+1 {
		t.Fatalf("%d segments have %d runs", segments, len(s.next.runs))
	}
	events, _, err := s.Events(0, math.MaxInt)
	must(t, err)
	for _, e := range slices.Repeat(events, 2) {
		found := e
		if e.EndsHold() {
			found, _, err = s.End(e.Hold.Position, 0)
		} else if e.Outcome == ledger.Held && e.To.Processor == 0 {
			found.Position, err = s.FirstHold(e.Key, 0)
		}
		if err != nil || found.Position != e.Position {
			t.Fatalf("the %s at position %d was found at %d: %v", e.Kind, e.Position, found.Position, err)
		}
	}
	s.folder.Remove(s.chain()...)
	if found, err := s.FirstHold(ledger.KeyOf(1<<40), 0); found != 0 || err != nil {
		t.Errorf("with no segment to be read, a new key gave %v, %v", found, err)
	}
}

func TestReadsGoOnWhileRunsAreMerged(t *testing.T) {
	f := newFixture(40, 1)
	f.seal(40, 100)
	s := f.open(t, t.TempDir())
	defer s.Close()
	s.pace.Records = 50
	f.feed(t, s)
	for range 60 {
		f.seal(40, 100)
	}
	var readers sync.WaitGroup
	var done atomic.Bool
	defer readers.Wait()
	defer done.Store(true)
	readers.Go(func() {
		for v := s.view(); !done.Load(); v = s.view() {
			time.Sleep(5 * time.Millisecond) // so that the view's runs may be gone
			page, err := s.statement(&v, 0, 0, math.MaxInt)
			balance := f.Genesis.Processors[0].OpeningBalance
			for _, line := range page.Lines {
				if balance += line.Change; balance != line.Balance {
					err = errors.New("a line is missing")
				}
			}
			if err != nil {
				t.Error(err)
			}
		}
	})
	f.feedPatiently(t, s)
}

// A folder of the first release has no index, and one that was killed while that was made has any part of it.
func TestTheIndexIsMadeAgainWithoutTheLog(t *testing.T) {
	f := newFixture(40, 1)
	for range 150 {
		f.seal(40, 200)
	}
	statements := func(s *Store) (all []Statement) {
		for account := uint32(1); account < 40; account += 6 {
			for _, list := range []uint32{account, heldLists + account} {
				page, err := s.statement(new(s.view()), uint64(list), s.Floor(), math.MaxInt)
				if err != nil {
					return nil
				}
				all = append(all, page)
			}
		}
		return all
	}
	for _, horizon := range []time.Duration{0, time.Second} {
		options, dir := f.options(0), t.TempDir()
		options.Horizon, options.Pace.Records = horizon, 1000
		s, err := Open(dir, options)
		must(t, err)
		f.feedPatiently(t, s)
		want, end := statements(s), s.Cursor()
		if must(t, s.Close()); want == nil || (s.Floor() > 0) != (horizon > 0) {
			t.Fatalf("with a horizon of %v, the floor is %d", horizon, s.Floor())
		}
		for round := range 4 {
			if round == 0 {
				err = os.RemoveAll(filepath.Join(dir, indexFolder))
			} else {
				_, err = harm.File(f.random, filepath.Join(dir, indexFolder))
			}
			must(t, err)
			s, err = Open(dir, options)
			must(t, err)
			var got []Statement
			for again := true; again; must(t, err) {
				s.next.proved = true // as by the next block
				s.publish()
				got = statements(s)
				again, err = s.dropDamaged()
			}
			if s.Cursor() != end || !reflect.DeepEqual(got, want) {
				t.Fatalf("horizon %v, round %d: it has reached height %d of %d, or its statements differ", horizon, round, s.Cursor().Height, end.Height)
			}
			must(t, s.Close())
		}
	}
}

// The folder was written by the first release, from the same blocks. Its segments have indexes of their own.
func TestAHistoryOfTheFirstReleaseOpensWholeWhereverItsIndexingIsCutShort(t *testing.T) {
	f, dir := newFixtureUnder(ledger.Protocol3, 40, 1), t.TempDir()
	for range 14 {
		f.seal(40, 60)
	}
	must(t, os.CopyFS(dir, os.DirFS("testdata/c7b185c")))
	opened, dirs := make(chan error), []string{dir}
	go func() {
		s, err := Open(dir, f.options(0))
		if err == nil {
			err = s.Close()
		}
		opened <- err
	}()
	for range 8 {
		dirs = append(dirs, t.TempDir())
		must(t, harm.Copy(f.random, dirs[len(dirs)-1], dir, 1, 0))
	}
	must(t, <-opened)
	for _, dir := range dirs {
		s := f.open(t, dir)
		if s.Cursor().Height != f.sealer.State.Height()-1 || len(s.next.segments) < 3 {
			t.Fatalf("it has %d segments, and reaches height %d", len(s.next.segments), s.Cursor().Height)
		}
		f.feed(t, s)
		f.check(t, s)
		must(t, s.Close())
	}
}

func TestAStartAfterACleanStopReplaysLittle(t *testing.T) {
	f, dir := newFixture(agedAccounts, 1), t.TempDir()
	s := f.open(t, dir)
	for range 100 {
		f.payIn(t, s)
	}
	balance, end := s.balances.get(1), s.Cursor()
	must(t, s.Close())
	s = f.open(t, dir)
	defer s.Close()
	if s.Cursor() != end || s.balances.get(1) != balance || s.sinceCopy != 0 {
		t.Errorf("it replayed %d postings, up to height %d of %d, and has a balance of %d for %d", s.sinceCopy, s.Cursor().Height, end.Height, s.balances.get(1), balance)
	}
}
