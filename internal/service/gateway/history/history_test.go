package history

import (
	"errors"
	"log/slog"
	"math/rand/v2"
	"os"
	"path/filepath"
	"reflect"
	"slices"
	"testing"
	"time"

	"github.com/tidewater-ledger/tidewater/client"
	"github.com/tidewater-ledger/tidewater/internal/lab/harm"
	"github.com/tidewater-ledger/tidewater/internal/lab/testnet"
	"github.com/tidewater-ledger/tidewater/internal/runtime/logcache"
	"github.com/tidewater-ledger/tidewater/ledger"
	"github.com/tidewater-ledger/tidewater/proof"
)

var quiet = slog.New(slog.DiscardHandler)

// fixture is a log of random payments, with what processor 0's history should make of it.
type fixture struct {
	*testnet.Network
	sealer  *testnet.Sealer
	writers []*testnet.Writer
	random  *rand.Rand
	keys    uint64
}

func newFixture(accounts uint32, seed uint64) *fixture {
	return newFixtureUnder(ledger.LatestProtocol, accounts, seed)
}

func newFixtureUnder(protocol ledger.Protocol, accounts uint32, seed uint64) *fixture {
	f := &fixture{Network: testnet.New(testnet.Shape{Accounts: accounts, Protocol: protocol}), random: rand.New(rand.NewPCG(seed, 0))}
	f.sealer = f.Sealer()
	f.writers = []*testnet.Writer{f.sealer.Writer(0), f.sealer.Writer(1), f.sealer.Writer(ledger.Authority)}
	return f
}

// seal adds a block in which account 0:0 is hot, and some entries fail.
func (f *fixture) seal(accounts uint32, count int) {
	pick := func(p int) ledger.Account {
		return ledger.Account{Processor: ledger.ProcessorID(p), Index: f.random.Uint32N(accounts) * min(1, f.random.Uint32N(4))}
	}
	var bundles []*ledger.Bundle
	for p, w := range f.writers {
		entries := make([]ledger.Entry, 1+f.random.IntN(count))
		for i := range entries {
			f.keys++
			entries[i] = ledger.Entry{Key: ledger.KeyOf(f.keys), From: pick(p), To: pick(f.random.IntN(2)), Amount: 1 + f.random.Int64N(600)}
			f.vary(&entries[i])
			if w.Processor == ledger.Authority {
				entries[0] = ledger.Entry{Kind: ledger.Issue, From: ledger.Account{Processor: ledger.Authority}, To: pick(0), Amount: 300}
				entries = entries[:1]
				break
			}
		}
		bundles = append(bundles, w.Bundle(append(entries, ledger.Entry{Kind: ledger.Open})...))
	}
	f.sealer.Seal(bundles...)
}

// vary turns some transfers into holds, of which some lapse, and others into answers to recent holds.
func (f *fixture) vary(e *ledger.Entry) {
	if len(f.sealer.Blocks) == 0 {
		return
	}
	last := &f.sealer.Blocks[len(f.sealer.Blocks)-1].Header
	switch f.random.IntN(16) {
	case 0, 1, 2:
		e.HoldUntil, e.Reference = last.Time+1+f.random.Int64N(int64(4*f.Genesis.Params.Round)), "held"
	case 3, 4:
		back := f.random.Uint64N(min(last.Position, 200))
		*e = ledger.Entry{Kind: ledger.Accept + ledger.Kind(f.random.IntN(2)), Key: e.Key, Resolves: last.Position - back}
	}
}

func must(t testing.TB, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func newsOf(block *proof.Block) *client.News {
	news := &client.News{Update: proof.NewProver(block).Update(0, true)}
	news.Cursor.Height, news.Cursor.Position = block.Header.Height, block.Header.Position
	news.Cursor.Header, news.Cursor.Time, news.Cursor.Tip = block.Header.Hash(), block.Header.Time, news.Update.Tip
	return news
}

func (f *fixture) options(p ledger.ProcessorID) Options {
	return Options{Genesis: f.Genesis, Processor: p, Logger: quiet}
}

func (f *fixture) open(t testing.TB, dir string) *Store {
	t.Helper()
	s, err := Open(dir, f.options(0))
	if err != nil {
		t.Fatal(err)
	}
	return s
}

func (f *fixture) feed(t testing.TB, s *Store) {
	t.Helper()
	for _, block := range f.sealer.Blocks[s.Cursor().Height:] {
		if err := s.Append(newsOf(block)); err != nil {
			t.Fatal(err)
		}
	}
}

// check compares every event and statement, read in pages of odd sizes, with a plain replay of the blocks.
func (f *fixture) check(t *testing.T, s *Store) {
	t.Helper()
	must(t, f.compare(t, s))
}

// compare is check, but returns the error of a read. A wrong answer still fails the test.
func (f *fixture) compare(t *testing.T, s *Store) error {
	t.Helper()
	var events []Event
	lines, balances := map[uint32][]Line{}, f.sealer.State.Books().Of(0).Accounts
	for _, block := range f.sealer.Blocks {
		block.Each(func(_ *ledger.Bundle, l *ledger.Logged) {
			event := *l
			event.Bytes, event.Body = nil, nil
			ours := l.Hold.Amount > 0 && (l.Hold.From.Processor == 0 || l.Hold.To.Processor == 0)
			l.Changes(func(a ledger.Account, amount int64) {
				if a.Processor != 0 {
					return
				}
				ours = true
				line := Line{event, amount, amount}
				if past := lines[a.Index]; past != nil {
					line.Balance += past[len(past)-1].Balance
				} else if a.Index < f.Genesis.Processors[0].Accounts {
					line.Balance += f.Genesis.Processors[0].OpeningBalance
				}
				lines[a.Index] = append(lines[a.Index], line)
			})
			if ours {
				events = append(events, event)
			}
		})
	}
	var streamed []Event
	for after := uint64(0); after < s.Position() || s.Rebuilding(); {
		page, through, err := s.Events(after, 1+f.random.IntN(700))
		if err != nil {
			return err
		}
		streamed, after = append(streamed, page...), through
	}
	if !reflect.DeepEqual(streamed, events) {
		t.Fatalf("got %d events, which differ from the %d of the log", len(streamed), len(events))
	}
	for range min(len(events), 8) {
		e := events[f.random.IntN(len(events))]
		for _, time := range []int64{e.Time, e.Time + 1} {
			position, err := s.PositionBefore(time)
			if err != nil {
				return err
			}
			if slices.ContainsFunc(events, func(e Event) bool { return (e.Time < time) != (e.Position <= position) }) {
				t.Fatalf("position %d does not divide the events at time %d", position, time)
			}
		}
	}
	for account := range balances {
		var got []Line
		for page := (Statement{More: true}); page.More; got = append(got, page.Lines...) {
			var err error
			if page, err = s.Statement(account, page.Through, 1+f.random.IntN(400)); err != nil {
				return err
			}
		}
		if !reflect.DeepEqual(got, lines[account]) {
			t.Fatalf("account %d: got %d lines, which differ from the %d of the log", account, len(got), len(lines[account]))
		}
	}
	return nil
}

func TestHistoryMatchesTheLogAcrossRestartsAndCrashes(t *testing.T) {
	f, dir := newFixture(40, 1), t.TempDir()
	for restart := range 8 {
		s := f.open(t, dir)
		s.pace = logcache.Pace{Records: 1500, Interval: time.Nanosecond}
		for range 1 + 2*restart {
			f.seal(50, 500)
		}
		f.feed(t, s)
		f.check(t, s)
		must(t, s.Close())
		if restart == 7 && !slices.ContainsFunc(s.next.segments, func(s *segment) bool { return s.balances > 0 }) {
			t.Error("the test never reached a segment and a copy of the balances")
		}
		if restart%2 == 1 {
			tear(t, dir, f.random)
		}
	}
}

// tear cuts the newest file short, as a loss of power may.
func tear(t *testing.T, dir string, random *rand.Rand) {
	logs, _ := filepath.Glob(filepath.Join(dir, "*.part"))
	info, err := os.Stat(slices.Max(logs))
	if err == nil {
		err = os.Truncate(slices.Max(logs), random.Int64N(info.Size()))
	}
	if err != nil {
		t.Fatal(err)
	}
}

func TestAnotherLogReplacesTheHistory(t *testing.T) {
	first, second := newFixture(40, 1), newFixture(40, 2)
	s := first.open(t, t.TempDir())
	defer s.Close()
	s.pace.Records = 1000
	for range 20 {
		first.seal(40, 400)
		second.seal(40, 200)
	}
	first.feed(t, s)
	if s.Append(newsOf(second.sealer.Blocks[4])) == nil {
		t.Fatal("a block out of order was taken")
	}
	if err := s.Append(newsOf(second.sealer.Blocks[0])); err != nil {
		t.Fatal(err)
	}
	second.feed(t, s)
	second.check(t, s)
}

func TestAFolderInUseOrOfAnotherProcessorIsLeftAlone(t *testing.T) {
	f, dir := newFixture(40, 1), t.TempDir()
	f.seal(40, 100)
	s := f.open(t, dir)
	f.feed(t, s)
	if _, err := Open(dir, f.options(0)); err == nil {
		t.Fatal("a folder in use was opened")
	}
	must(t, s.Close())
	other, err := Open(dir, f.options(1))
	must(t, err)
	if other.Cursor().Height != 0 {
		t.Fatal("another processor's history was taken")
	}
	must(t, other.Close())
	s = f.open(t, dir)
	defer s.Close()
	if s.Cursor().Height != f.sealer.State.Height() {
		t.Fatal("the history was lost")
	}
}

// What was kept may be of another log with the same genesis, until the client says otherwise.
func TestNothingIsServedBeforeTheLogHasConfirmedIt(t *testing.T) {
	f, dir := newFixture(40, 1), t.TempDir()
	f.seal(40, 100)
	s := f.open(t, dir)
	f.feed(t, s)
	must(t, s.Close())
	s = f.open(t, dir)
	defer s.Close()
	_, _, eventsErr := s.Events(0, 10)
	_, statementErr := s.Statement(0, 0, 10)
	if !errors.Is(eventsErr, ErrRebuilding) || !errors.Is(statementErr, ErrRebuilding) || s.Position() != 0 {
		t.Fatalf("at position %d, reads gave %v and %v", s.Position(), eventsErr, statementErr)
	}
	f.seal(40, 100)
	f.feed(t, s)
	f.check(t, s)
}

func TestRotInAnOpenHistoryIsNeverServedAndCostsOnlyWhatFollowsIt(t *testing.T) {
	f, dir := newFixture(40, 1), t.TempDir()
	s := f.open(t, dir)
	defer s.Close()
	s.pace.Records = 1000
	for range 20 {
		f.seal(40, 500)
	}
	f.feed(t, s)
	files, _ := filepath.Glob(filepath.Join(dir, "*.part"))
	file, err := os.OpenFile(files[2], os.O_WRONLY, 0)
	must(t, err)
	_, err = file.WriteAt([]byte("rot"), 2000)
	must(t, errors.Join(err, file.Close()))
	if _, _, err := s.Events(0, 1<<20); !errors.Is(err, ErrRebuilding) || !s.Rebuilding() {
		t.Fatalf("the store carried on with a damaged file: %v", err)
	}
	intact := s.next.segments[1].To
	var rewind *client.Rewind
	if err := s.Append(newsOf(f.sealer.Seal())); !errors.As(err, &rewind) || rewind.To != intact {
		t.Fatalf("the feed was told %v, and height %d is intact", err, intact.Height)
	}
	f.feed(t, s)
	f.check(t, s)
}

func TestAnyMixtureOfDamagedBackupsIsRightOrRebuilt(t *testing.T) {
	f := newFixture(40, 1)
	for range 30 {
		f.seal(40, 200)
	}
	var backups []string
	for life := range 4 {
		dir := t.TempDir()
		if life%2 == 1 {
			must(t, harm.Copy(f.random, dir, backups[f.random.IntN(len(backups))], 1, 0))
		}
		s := f.open(t, dir)
		s.pace = logcache.Pace{Records: 700 + 200*life, Interval: time.Nanosecond}
		for _, block := range f.sealer.Blocks[s.Cursor().Height:] {
			must(t, s.Append(newsOf(block)))
			if f.random.IntN(4) == 0 {
				backups = append(backups, t.TempDir())
				must(t, harm.Copy(f.random, backups[len(backups)-1], dir, 1, 0))
			}
			must(t, s.endSave(true))
		}
		must(t, s.Close())
	}
	f.sealer.Seal() // so that every backup has a block to prove it
	for range 25 {
		dir := t.TempDir()
		_, err := harm.Restore(f.random, dir, backups)
		must(t, err)
		for range 2 {
			_, err = harm.File(f.random, dir)
			must(t, err)
		}
		s := f.open(t, dir)
		for f.follow(t, s); f.compare(t, s) != nil; f.follow(t, s) {
			if dropped, err := s.dropDamaged(); !dropped {
				t.Fatalf("a read failed, but nothing was dropped: %v", err)
			}
		}
		must(t, s.Close())
	}
}

// follow is feed, but goes back when the Store asks, as a client does. A merge may find damage before a read does.
// Only what was restored can be damaged, so there is at most one rewind for each such file.
func (f *fixture) follow(t *testing.T, s *Store) {
	t.Helper()
	files := len(s.view().segments) + len(s.view().runs) + 1 // and the tail
	for next := s.Cursor().Height; next < uint64(len(f.sealer.Blocks)); {
		err := s.Append(newsOf(f.sealer.Blocks[next]))
		if rewind, ok := errors.AsType[*client.Rewind](err); ok && files > 0 {
			next, files = rewind.To.Height, files-1
			continue
		}
		must(t, err)
		next++
	}
}

// BenchmarkAppend stores blocks of 20,000 transfers within one processor of 2.5 million accounts.
func BenchmarkAppend(b *testing.B) {
	const accounts, bundles, each = 2_500_000, 10, 2000
	f := newFixture(accounts, 1)
	s := f.open(b, b.TempDir())
	defer s.Close()
	f.feed(b, s)
	news := &client.News{Update: &proof.Update{Slots: make([]proof.SlotUpdate, 1)}, Cursor: s.Cursor()}
	for b.Loop() {
		b.StopTimer()
		placed := make([]proof.Placed, bundles)
		for i := range placed {
			placed[i] = proof.Placed{Bundle: &ledger.Bundle{}, Result: ledger.Result{First: news.Cursor.Position + 1}}
			for range each {
				e := ledger.Entry{Key: ledger.KeyOf(f.random.Uint64()), Amount: 1}
				e.From.Index, e.To.Index = f.random.Uint32N(accounts), f.random.Uint32N(accounts)
				placed[i].Bundle.Payload = e.Append(placed[i].Bundle.Payload)
			}
			news.Cursor.Position += each
		}
		news.Update.Slots[0].Bundles = placed
		news.Cursor.Height++
		b.StartTimer()
		if err := s.Append(news); err != nil {
			b.Fatal(err)
		}
	}
	var kept int64
	for _, segment := range s.next.segments {
		kept += segment.Size
	}
	b.ReportMetric(float64(b.N*bundles*each)/b.Elapsed().Seconds(), "events/s")
	b.ReportMetric(float64(kept)/float64(1+s.next.tailStart().Position), "kept-B/event")
}
