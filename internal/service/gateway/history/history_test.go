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

	"github.com/tidewater-ledger/tidewater/client"
	"github.com/tidewater-ledger/tidewater/internal/lab/testnet"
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
	f := &fixture{Network: testnet.New(testnet.Shape{Accounts: accounts}), random: rand.New(rand.NewPCG(seed, 0))}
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
			if w.Processor == ledger.Authority {
				entries[i].Kind, entries[i].From, entries = ledger.Issue, ledger.Account{Processor: ledger.Authority}, entries[:1]
				break
			}
		}
		bundles = append(bundles, w.Bundle(append(entries, ledger.Entry{Kind: ledger.Open})...))
	}
	f.sealer.Seal(bundles...)
}

func newsOf(block *proof.Block) *client.News {
	news := &client.News{Update: proof.NewProver(block).Update(0, true)}
	news.Cursor.Height, news.Cursor.Position = block.Header.Height, block.Header.Position
	return news
}

func (f *fixture) open(t testing.TB, dir string) *Store {
	t.Helper()
	s, err := Open(dir, f.Genesis, 0, quiet)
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
	var events []Event
	lines, balances := map[uint32][]Line{}, f.sealer.State.Books().Of(0).Accounts
	for _, block := range f.sealer.Blocks {
		block.Each(func(_ *ledger.Bundle, l *ledger.Logged) {
			ours := false
			l.Changes(func(a ledger.Account, amount int64) {
				if a.Processor != 0 {
					return
				}
				ours = true
				line := Line{Event{l.Entry, l.Position}, amount, amount}
				if past := lines[a.Index]; past != nil {
					line.Balance += past[len(past)-1].Balance
				} else if a.Index < f.Genesis.Processors[0].Accounts {
					line.Balance += f.Genesis.Processors[0].OpeningBalance
				}
				lines[a.Index] = append(lines[a.Index], line)
			})
			if ours {
				events = append(events, Event{l.Entry, l.Position})
			}
		})
	}
	var streamed []Event
	for after := uint64(0); after < s.Position(); {
		page, through, err := s.Events(after, 1+f.random.IntN(700))
		if err != nil {
			t.Fatal(err)
		}
		streamed, after = append(streamed, page...), through
	}
	if !reflect.DeepEqual(streamed, events) {
		t.Fatalf("got %d events, which differ from the %d of the log", len(streamed), len(events))
	}
	for account := range balances {
		var got []Line
		for page := (Statement{More: true}); page.More; got = append(got, page.Lines...) {
			var err error
			if page, err = s.Statement(account, page.Through, 1+f.random.IntN(400)); err != nil {
				t.Fatal(err)
			}
		}
		if !reflect.DeepEqual(got, lines[account]) {
			t.Fatalf("account %d: got %d lines, which differ from the %d of the log", account, len(got), len(lines[account]))
		}
	}
}

func TestHistoryMatchesTheLogAcrossRestartsAndCrashes(t *testing.T) {
	f, dir := newFixture(40, 1), t.TempDir()
	for restart := range 8 {
		s := f.open(t, dir)
		s.segmentSize = 1500
		for range 1 + 2*restart {
			f.seal(50, 500)
		}
		f.feed(t, s)
		f.check(t, s)
		if restart == 7 && (s.mark.Copied == 0 || s.mark.Indexed == 0) {
			t.Errorf("the test never reached a segment and a copy of the balances: %+v", s.mark)
		}
		if err := s.Close(); err != nil {
			t.Fatal(err)
		}
		if restart%2 == 1 {
			tear(t, dir, f.random)
		}
	}
}

// tear cuts Pebble's newest log short, as a loss of power may.
func tear(t *testing.T, dir string, random *rand.Rand) {
	logs, _ := filepath.Glob(filepath.Join(dir, "*.log"))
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
	s.segmentSize = 1000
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

func TestOpenRefusesAForeignFolderAndDiscardsADamagedOne(t *testing.T) {
	f, dir := newFixture(40, 1), t.TempDir()
	f.seal(40, 100)
	s := f.open(t, dir)
	f.feed(t, s)
	if _, err := Open(dir, f.Genesis, 0, quiet); err == nil {
		t.Fatal("a folder in use was opened")
	}
	s.Close()
	if _, err := Open(dir, f.Genesis, 1, quiet); !errors.Is(err, ErrForeign) {
		t.Fatalf("opening another processor's folder: %v", err)
	}
	files, _ := filepath.Glob(filepath.Join(dir, "*.sst"))
	if len(files) == 0 {
		t.Fatal("there is no table to damage")
	}
	for _, file := range files {
		if err := os.WriteFile(file, []byte("rot"), 0o600); err != nil {
			t.Fatal(err)
		}
	}
	s = f.open(t, dir)
	defer s.Close()
	if s.Position() != 0 {
		t.Fatal("a damaged history was kept")
	}
	f.feed(t, s)
	f.check(t, s)
}

func TestRotInAnOpenHistoryIsNeverServed(t *testing.T) {
	f, dir := newFixture(40, 1), t.TempDir()
	s := f.open(t, dir)
	for range 20 {
		f.seal(40, 500)
	}
	f.feed(t, s)
	if err := s.db.Flush(); err != nil {
		t.Fatal(err)
	}
	files, _ := filepath.Glob(filepath.Join(dir, "*.sst"))
	file, err := os.OpenFile(files[0], os.O_WRONLY, 0)
	if err == nil {
		_, err = file.WriteAt([]byte("rot"), 20_000)
	}
	if err = errors.Join(err, file.Close()); err != nil {
		t.Fatal(err)
	}
	f.seal(40, 10)
	if _, _, err := s.Events(0, 1<<20); err == nil || s.Append(newsOf(f.sealer.Blocks[s.Cursor().Height])) == nil {
		t.Fatal("the store carried on with a damaged table")
	}
	s.Close()
	s = f.open(t, dir)
	defer s.Close()
	f.feed(t, s)
	f.check(t, s)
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
	events, written := float64(b.N*bundles*each), s.db.Metrics().Total()
	b.ReportMetric(events/b.Elapsed().Seconds(), "events/s")
	b.ReportMetric(float64(written.TableBytesFlushed+written.TableBytesCompacted)/events, "written-B/event")
	b.ReportMetric(float64(written.TablesSize)/events, "kept-B/event")
}
