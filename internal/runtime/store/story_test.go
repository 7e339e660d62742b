package store

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"slices"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/tidewater-ledger/tidewater/canon"
	"github.com/tidewater-ledger/tidewater/internal/lab/testdisk"
	"github.com/tidewater-ledger/tidewater/internal/lab/testnet"
	"github.com/tidewater-ledger/tidewater/internal/protocol/catchup"
	"github.com/tidewater-ledger/tidewater/internal/protocol/chain"
	"github.com/tidewater-ledger/tidewater/internal/protocol/wal"
	"github.com/tidewater-ledger/tidewater/internal/protocol/wire"
	"github.com/tidewater-ledger/tidewater/ledger"
	"github.com/tidewater-ledger/tidewater/proof"
)

const dir = "/data"

// story is a short life of a validator: what it wrote, and what was true at each height.
type story struct {
	network  *testnet.Network
	turns    []turn
	records  []wal.Record   // of all turns
	blocks   []*proof.Block // by height, from 1
	balances [][][]int64    // by height, from 0
	profiles map[ledger.Account][]byte
}

// turn is one step's effects. The validator syncs if it votes.
type turn struct {
	save  []wal.Record
	keep  catchup.Keep
	votes bool
}

// told has several checkpoints, skipped bundles, fences, batches that only come with their block, and
// profiles on both sides of a page's end.
var told = sync.OnceValue(func() *story { return tell(ledger.LatestProtocol) })

func tell(protocol ledger.Protocol) *story {
	network := testnet.New(testnet.Shape{Protocol: protocol, Accounts: ledger.ProfilePage - 8, EpochRounds: 4, Edit: func(g *ledger.Genesis) {
		g.Params.CheckpointEpochs = 2
	}})
	s := &story{network: network, blocks: []*proof.Block{nil}, profiles: map[ledger.Account][]byte{}}
	sealer, follower := network.Sealer(), chain.New(network.Roster, network.Scheme)
	traffic := sealer.Traffic(1)
	for i := range 29 {
		content := testnet.Content{Bundles: traffic.Payments(3, 12)}
		content.Bundles = append(content.Bundles,
			traffic.Writer(0).Bundle(ledger.Entry{Kind: ledger.Open, Key: traffic.Key(), Body: bytes.Repeat([]byte{byte(i + 1)}, 9*i%257)}))
		if i%7 == 6 {
			content.Fenced = []int{1}
		}
		sealer.Commit(content)
	}
	s.balances = append(s.balances, copyBalances(follower))
	for _, b := range sealer.Blocks {
		committed, err := follower.Replay(b)
		if err != nil {
			panic(err)
		}
		s.add(committed)
		s.balances = append(s.balances, copyBalances(follower))
	}
	next := s.height() + 1
	s.vote(proof.Statement{Instance: proof.Instance{Committee: proof.Fleet, Term: next}, Phase: proof.Prepare, Sequence: next})
	return s
}

func copyBalances(state *chain.State) (all [][]int64) {
	for _, book := range state.AllBalances() {
		all = append(all, slices.Clone(book))
	}
	return all
}

func (s *story) take(t turn) { s.turns, s.records = append(s.turns, t), append(s.records, t.save...) }

func (s *story) vote(statement proof.Statement, before ...wal.Record) {
	s.take(turn{save: append(before, &wal.Accepted{Statement: statement}), votes: true})
}

func (s *story) add(c chain.Committed) {
	b, h := c.Block, &c.Block.Header
	for i, slot := range b.Slots {
		if slot.Batch != nil && (int(h.Height)+i)%5 != 0 {
			s.take(turn{save: []wal.Record{&wal.Batch{Digest: slot.Digest, Batch: slot.Batch}}})
		}
	}
	// These outlive the block, and so must be carried into later segments.
	lane := proof.Statement{Instance: proof.Instance{Term: h.Epoch + 1}, Phase: proof.Prepare, Sequence: h.Round + 3}
	s.vote(lane, &wal.Entered{Statement: lane})
	candidate := &wal.Candidate{}
	candidate.Header, candidate.Closings = *h, b.Closings()
	s.vote(h.Statement(proof.Prepare, 0), candidate)
	s.take(turn{save: []wal.Record{&wal.Prepared{Certificate: b.Seal}}, votes: true})
	s.take(turn{save: []wal.Record{&wal.Sealed{Block: b}}, keep: catchup.Keep{Committed: []chain.Committed{c}}})
	s.blocks = append(s.blocks, b)
	b.Each(func(bundle *ledger.Bundle, l *ledger.Logged) {
		if l.Kind == ledger.Open {
			s.profiles[ledger.Account{Processor: bundle.ID.Processor, Index: l.Opened}] = l.Body
		}
	})
}

func (s *story) height() uint64 { return uint64(len(s.blocks) - 1) }

// progress counts records: those that were handed to Append, and those that Sync has vouched for.
type progress struct {
	sync.Mutex
	appended, synced int
}

func (p *progress) get() (synced, appended int) {
	p.Lock()
	defer p.Unlock()
	return p.synced, p.appended
}

// play writes the story, and stops at the first error.
func (s *story) play(store *Store, p *progress) error {
	for _, t := range s.turns {
		p.Lock()
		p.appended += len(t.save)
		p.Unlock()
		if err := errors.Join(store.Append(t.save...), store.Keep(t.keep)); err != nil {
			return err
		}
		if t.votes {
			if err := store.Sync(); err != nil {
				return err
			}
			p.Lock()
			p.synced = p.appended
			p.Unlock()
		}
	}
	return nil
}

// live returns what the first n records come to.
func (s *story) live(n int) wal.Live {
	live := wal.Live{Floor: new(wal.Floor)}
	for _, record := range s.records[:n] {
		live.Apply(record)
	}
	return live
}

func describe(live wal.Live) string {
	text := fmt.Sprint(live.Floor, live.Height)
	for _, record := range live.Records {
		text += fmt.Sprintf(" %T:%08x", record, checksum(canon.Encode(record)))
	}
	return text
}

func options(fs vfs.FS) Options { return Options{FS: testdisk.Of(fs), SegmentBytes: 24 << 10} }

func folderOn(fs vfs.FS, path string) folder {
	return folder{withSpares(testdisk.Of(fs), slog.New(slog.DiscardHandler)), path, new(sync.Map)}
}

func must(t testing.TB, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

// started is a store as a node would find it.
type started struct {
	*Store
	state    *chain.State
	live     wal.Live
	warnings *lines
}

// lines counts the lines of a log, and keeps the last.
type lines struct {
	atomic.Int64
	last atomic.Value
}

func (l *lines) Write(line []byte) (int, error) {
	l.last.Store(string(line))
	l.Add(1)
	return len(line), nil
}

func (s *story) start(t testing.TB, fs vfs.FS) started {
	t.Helper()
	return s.startWith(t, options(fs))
}

func (s *story) startWith(t testing.TB, o Options) started {
	t.Helper()
	warnings := new(lines)
	o.Log = slog.New(slog.NewTextHandler(warnings, nil))
	store, err := Open(dir, o)
	must(t, err)
	state, live, err := store.Load(s.network.Roster, s.network.Scheme)
	must(t, err)
	return started{store, state, live, warnings}
}

func created(t testing.TB) *vfs.MemFS {
	fs := vfs.NewCrashableMem()
	must(t, Create(dir, owned(fs)))
	return fs
}

// written returns a disk with the whole story on it.
func (s *story) written(t testing.TB) *vfs.MemFS {
	fs := created(t)
	store := s.start(t, fs)
	must(t, s.play(store.Store, new(progress)))
	must(t, store.Close())
	return fs
}

// checkTruth fails if anything that the store gives is wrong, and returns how much it does not give.
func (s *story) checkTruth(t testing.TB, store started) (holes, profiles int) {
	t.Helper()
	height := store.state.Height()
	if !slices.EqualFunc(store.state.AllBalances(), s.balances[height], slices.Equal) {
		t.Fatalf("the balances at height %d are wrong", height)
	}
	for h := uint64(1); h <= store.Height(); h++ {
		b, err := store.Block(h)
		if errors.Is(err, catchup.ErrGone) {
			holes++
			continue
		}
		if must(t, err); !bytes.Equal(canon.Encode(b), canon.Encode(s.blocks[h])) {
			t.Fatalf("block %d is wrong", h)
		}
		if position := b.Header.Position; h > 1 && position > s.blocks[h-1].Header.Position {
			if got, err := store.HeightOf(position); got != h {
				t.Fatalf("position %d is at height %d, not %d (%v)", position, h, got, err)
			}
		}
	}
	for i, book := range store.state.Books().Books {
		for first := uint32(0); first < book.Accounts; first += ledger.ProfilePage {
			page, err := store.Page(wire.PageID{Book: uint16(i), Number: first / ledger.ProfilePage}, int(min(book.Accounts-first, ledger.ProfilePage)))
			if err != nil {
				profiles++
			}
			for cell, got := range page {
				if account := (ledger.Account{Processor: ledger.BookOwner(i), Index: first + uint32(cell)}); !bytes.Equal(got, s.profiles[account]) {
					t.Fatalf("the profile of %s is %x, not %x", account, got, s.profiles[account])
				}
			}
		}
	}
	return holes, profiles
}

// checkWhole fails unless the store has everything up to some record from synced to appended.
func (s *story) checkWhole(t testing.TB, store started, synced, appended int) {
	t.Helper()
	got, found := describe(store.live), false
	for n := synced; n <= appended && !found; n++ {
		found = got == describe(s.live(n))
	}
	if !found {
		t.Fatalf("recovered %s\nbut had synced %s", got, describe(s.live(synced)))
	}
	if store.warnings.Load() > 0 {
		t.Fatal("it found damage: ", store.warnings.last.Load())
	}
	if holes, profiles := s.checkTruth(t, store); holes+profiles > 0 || store.state.Height() != store.live.Height {
		t.Fatalf("%d holes, %d profiles missing, and the state is at %d of %d", holes, profiles, store.state.Height(), store.live.Height)
	}
}

func list(t testing.TB, fs vfs.FS, folders ...string) (paths []string) {
	for _, folder := range folders {
		names, err := fs.List(fs.PathJoin(dir, folder))
		must(t, err)
		for _, name := range slices.Sorted(slices.Values(names)) {
			paths = append(paths, fs.PathJoin(dir, folder, name))
		}
	}
	return paths
}

func newestSegment(t testing.TB, fs vfs.FS) string {
	return slices.Max(slices.DeleteFunc(list(t, fs, "log"), func(path string) bool { return !bytes.HasSuffix([]byte(path), []byte(walSeries)) }))
}

func readFile(t testing.TB, fs vfs.FS, path string) []byte {
	file, err := fs.Open(path)
	must(t, err)
	defer file.Close()
	data, err := io.ReadAll(file)
	must(t, err)
	return data
}

func writeFile(t testing.TB, fs vfs.FS, path string, data []byte) {
	file, err := fs.Create(path, vfs.WriteCategoryUnspecified)
	must(t, err)
	_, err = file.Write(data)
	must(t, errors.Join(err, file.Close()))
}
