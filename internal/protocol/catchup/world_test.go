package catchup_test

import (
	"bytes"
	"errors"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/tidewater-ledger/tidewater/internal/lab/testdisk"
	"github.com/tidewater-ledger/tidewater/internal/lab/testnet"
	"github.com/tidewater-ledger/tidewater/internal/protocol/catchup"
	"github.com/tidewater-ledger/tidewater/internal/protocol/chain"
	"github.com/tidewater-ledger/tidewater/internal/protocol/validator"
	"github.com/tidewater-ledger/tidewater/internal/protocol/wal"
	"github.com/tidewater-ledger/tidewater/internal/protocol/wire"
	"github.com/tidewater-ledger/tidewater/internal/runtime/store"
	"github.com/tidewater-ledger/tidewater/ledger"
	"github.com/tidewater-ledger/tidewater/proof"
)

func must(t testing.TB, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

// past is a log with a checkpoint in each epoch, of 40 chunks and more.
type past struct {
	*testnet.Network
	committed []chain.Committed    // by height, from 1
	balances  map[uint64][][]int64 // at each checkpoint
}

var sealed = sync.OnceValue(func() *past { return sealedUnder(ledger.LatestProtocol) })

// sealedOfOld has headers that name neither votes nor ancestors.
var sealedOfOld = sync.OnceValue(func() *past { return sealedUnder(ledger.Protocol3) })

func sealedUnder(protocol ledger.Protocol) *past {
	p := &past{balances: map[uint64][][]int64{}, committed: make([]chain.Committed, 1)}
	p.Network = testnet.New(testnet.Shape{
		Committees: 3, Size: 6, Regions: 3, Processors: 40, EpochRounds: 12, Protocol: protocol,
		Edit: func(g *ledger.Genesis) { g.Params.CheckpointEpochs = 1 },
	})
	sealer, follower := p.Sealer(), chain.New(p.Roster, p.Scheme)
	traffic := sealer.Traffic(1)
	for i := range 64 {
		open := ledger.Entry{Kind: ledger.Open, Key: traffic.Key(), Body: bytes.Repeat([]byte{byte(i)}, ledger.MaxProfile)}
		sealer.Seal(append(traffic.Mixed(4, 10), traffic.Writer(ledger.ProcessorID(i%40)).Bundle(open))...)
	}
	for _, b := range sealer.Blocks {
		c, err := follower.Replay(b)
		if err != nil {
			panic(err)
		}
		if p.committed = append(p.committed, c); c.Manifest != nil {
			for _, book := range follower.AllBalances() {
				p.balances[c.Manifest.Height] = append(p.balances[c.Manifest.Height], slices.Clone(book))
			}
		}
	}
	return p
}

func (p *past) top() uint64 { return uint64(len(p.committed) - 1) }

func (p *past) head(height uint64) *proof.Sealed { return &p.committed[height].Block.Sealed }

func (p *past) verified(height uint64) *chain.Head {
	return &chain.Head{Sealed: p.head(height), Roster: p.committed[height-1].Books.Roster}
}

// disk returns a store, on files that the test removes, with the log up to a height.
func (p *past) disk(t *testing.T, height uint64) (*store.Store, *chain.State) {
	s, err := store.Open(t.TempDir(), store.Options{FS: testdisk.Of(unsynced{vfs.Default}), SegmentBytes: 32 << 10})
	must(t, err)
	t.Cleanup(func() { s.Close() })
	state, _, err := s.Load(p.Roster, p.Scheme)
	must(t, err)
	for _, c := range p.committed[1 : height+1] {
		_, err := state.Replay(c.Block)
		must(t, errors.Join(err, s.Append(&wal.Sealed{Block: c.Block}), s.Keep(catchup.Keep{Committed: []chain.Committed{c}})))
	}
	must(t, s.Flush())
	return s, state
}

// unsynced spares these tests the wait for a disk. No power fails in them.
type unsynced struct{ vfs.FS }

type unsyncedFile struct{ vfs.File }

func (unsyncedFile) Sync() error     { return nil }
func (unsyncedFile) SyncData() error { return nil }

func (fs unsynced) Create(name string, c vfs.DiskWriteCategory) (vfs.File, error) {
	file, err := fs.FS.Create(name, c)
	return unsyncedFile{file}, err
}

func (fs unsynced) OpenReadWrite(name string, c vfs.DiskWriteCategory, _ ...vfs.OpenOption) (vfs.File, error) {
	file, err := fs.FS.OpenReadWrite(name, c)
	return unsyncedFile{file}, err
}

func (fs unsynced) OpenDir(name string) (vfs.File, error) {
	file, err := fs.FS.OpenDir(name)
	return unsyncedFile{file}, err
}

// puppet stands in for the validator.
type puppet struct {
	config validator.Config
	state  *chain.State
	live   wal.Live
	out    validator.Effects
	status validator.Status
}

func (*puppet) Receive(time.Time, wire.Peer, wire.Message) {}
func (*puppet) Link(time.Time, ledger.ValidatorID, bool)   {}
func (p *puppet) Status() validator.Status                 { return p.status }

func (p *puppet) Step(now time.Time) (effects validator.Effects, _ time.Time) {
	effects, p.out = p.out, validator.Effects{}
	return effects, now.Add(time.Second)
}

// conduct may change a peer's honest answer, delay it, or withhold it with nil.
type conduct func(peer ledger.ValidatorID, request, answer wire.Message) (wire.Message, time.Duration)

const prompt = 10 * time.Millisecond

func honest(_ ledger.ValidatorID, _, answer wire.Message) (wire.Message, time.Duration) {
	return answer, prompt
}

type delivery struct {
	at   time.Time
	from wire.Peer
	m    wire.Message
}

// world is validator 0's replica among peers that all read one disk.
type world struct {
	*past
	t       *testing.T
	now     time.Time
	peers   *store.Store
	conduct conduct
	// checking is how long the replica takes over each block that it is sent.
	checking time.Duration

	disk    *store.Store
	backlog int // what the disk says that it has
	replica *catchup.Replica
	puppets []*puppet

	deadline   time.Time
	deliveries []delivery
	asked      []wire.Envelope
	events     map[string]int
	pruneBelow uint64
	mayStop    bool
	fatal      error
}

type slowDisk struct {
	catchup.Disk
	backlog *int
}

func (d slowDisk) Backlog() int { return *d.backlog }

// newWorld starts the replica at a height, among peers that are at the top.
func newWorld(t *testing.T, height uint64, config catchup.Config) *world {
	return sealed().world(t, height, config)
}

func (p *past) world(t *testing.T, height uint64, config catchup.Config) *world {
	w := &world{past: p, t: t, now: testnet.Start, conduct: honest, events: map[string]int{}}
	w.peers, _ = w.past.disk(t, w.top())
	var state *chain.State
	w.disk, state = w.past.disk(t, height)
	w.start(config, state)
	return w
}

func (w *world) start(config catchup.Config, state *chain.State) {
	config.Config = validator.Config{
		Identity: w.Identities[0], Scheme: w.Scheme, Timing: validator.DefaultTiming(0), Nonce: ledger.Nonce{byte(len(w.puppets))},
		Link: config.Link,
	}
	w.deliveries, w.deadline = nil, w.now
	w.replica = catchup.NewWith(w.now, config, slowDisk{w.disk, &w.backlog}, state, w.disk.Live(),
		func(_ time.Time, config validator.Config, state *chain.State, live wal.Live) catchup.Core {
			status := validator.Status{Height: state.Height(), Current: state.Height() > 0}
			w.puppets = append(w.puppets, &puppet{config: config, state: state, live: live, status: status})
			return w.core()
		})
}

func (w *world) core() *puppet { return w.puppets[len(w.puppets)-1] }

func (w *world) step() {
	if len(w.deliveries) > 0 && !w.deliveries[0].at.After(w.deadline) {
		d := w.deliveries[0]
		if w.deliveries = w.deliveries[1:]; d.at.After(w.now) {
			w.now = d.at
		}
		w.replica.Receive(w.now, d.from, d.m)
		if m, ok := d.m.(*wire.Blocks); ok {
			w.now = w.now.Add(time.Duration(len(m.Blocks)) * w.checking)
		}
	} else if w.deadline.After(w.now) {
		w.now = w.deadline
	}
	effects, deadline := w.replica.Step(w.now)
	if w.deadline = deadline; deadline.IsZero() && effects.Fatal == nil {
		w.t.Fatal("a step set no deadline")
	}
	if w.mayStop {
		w.fatal, effects.Fatal = effects.Fatal, nil
	}
	must(w.t, errors.Join(effects.Fatal, w.disk.Append(effects.Save...), w.disk.Keep(effects.Keep), w.disk.Flush()))
	w.pruneBelow = max(w.pruneBelow, effects.Keep.PruneBelow)
	for _, event := range effects.Events {
		w.events[event.Kind]++
	}
	for _, e := range effects.Send {
		w.ask(e)
	}
}

func (w *world) ask(e wire.Envelope) {
	w.asked = append(w.asked, e)
	answer := catchup.Serve(w.peers, wire.Peer{}, e.Message)
	if m, ok := e.Message.(*wire.GetHoldings); ok {
		answer = &wire.Holdings{Request: m.Request, Head: w.head(w.peers.Height()), Archived: w.peers.Height()}
	}
	answer, delay := w.conduct(ledger.ValidatorID(e.To.ID), e.Message, w.copy(answer))
	if answer != nil {
		w.deliveries = append(w.deliveries, delivery{w.now.Add(delay), e.To, w.copy(answer)})
		slices.SortStableFunc(w.deliveries, func(a, b delivery) int { return a.at.Compare(b.at) })
	}
}

func (w *world) copy(m wire.Message) wire.Message {
	m, err := wire.Decode(wire.Append(nil, m))
	must(w.t, err)
	return m
}

// until runs the world until done, and returns the simulated time that it took.
func (w *world) until(what string, limit time.Duration, done func() bool) time.Duration {
	w.t.Helper()
	start := w.now
	for steps := 0; !done(); steps++ {
		if w.step(); w.now.Sub(start) > limit || steps > 100_000 {
			w.t.Fatalf("no %s after %v and %d steps: %+v, events %v", what, w.now.Sub(start), steps, w.replica.Status(), w.events)
		}
	}
	return w.now.Sub(start)
}

func (w *world) pass(d time.Duration) {
	w.t.Helper()
	end := w.now.Add(d)
	w.until("end", 2*d, func() bool { return !w.now.Before(end) })
}

// restore has the validator report a head, and checks the state that the next validator gets.
func (w *world) restore(head uint64, limit time.Duration) time.Duration {
	w.t.Helper()
	old := w.core()
	old.out.Ahead = w.verified(head)
	took := w.until("restoration", limit, func() bool { return w.core() != old })
	state := w.core().state
	if state.HeadHash() != w.head(state.Height()).Header.Hash() || !slices.EqualFunc(state.AllBalances(), w.balances[state.Height()], slices.Equal) {
		w.t.Fatalf("the state restored at height %d is wrong", state.Height())
	}
	return took
}

// complete waits for backfill, and checks that the disk then serves what the peers' does.
func (w *world) complete(limit time.Duration) {
	w.t.Helper()
	w.until("completion", limit, func() bool { return w.replica.Status().Complete })
	state := w.core().state
	var requests []wire.Message
	for height := range state.Height() {
		requests = append(requests, &wire.GetBlocks{From: height + 1, Count: 1})
	}
	for i, book := range state.Books().Books {
		requests = append(requests, &wire.GetPage{ID: wire.PageID{Book: uint16(i)}, Count: uint16(book.Accounts)})
	}
	for _, request := range requests {
		got, want := catchup.Serve(w.disk, wire.Peer{}, request), catchup.Serve(w.peers, wire.Peer{}, request)
		if blocks, ok := want.(*wire.Blocks); ok {
			blocks.Height = state.Height()
		}
		if !bytes.Equal(wire.Append(nil, got), wire.Append(nil, want)) {
			w.t.Fatalf("%T%+v gets a wrong %T", request, request, got)
		}
	}
}

func count[M wire.Message](envelopes []wire.Envelope) (n int) {
	for _, e := range envelopes {
		if _, ok := e.Message.(M); ok {
			n++
		}
	}
	return n
}

func (w *world) local(peer ledger.ValidatorID) bool {
	return w.Roster.Validators[peer].Region == w.Roster.Validators[0].Region
}
