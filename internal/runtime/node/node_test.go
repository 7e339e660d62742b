package node

import (
	"errors"
	"fmt"
	"net/http"
	"slices"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/tidewater-ledger/tidewater/internal/lab/testdisk"
	"github.com/tidewater-ledger/tidewater/internal/lab/testnet"
	"github.com/tidewater-ledger/tidewater/internal/protocol/catchup"
	"github.com/tidewater-ledger/tidewater/internal/protocol/validator"
	"github.com/tidewater-ledger/tidewater/internal/protocol/wal"
	"github.com/tidewater-ledger/tidewater/internal/protocol/wire"
	"github.com/tidewater-ledger/tidewater/internal/runtime/store"
	"github.com/tidewater-ledger/tidewater/ledger"
	"github.com/tidewater-ledger/tidewater/proof"
)

func note(to ledger.ValidatorID, n uint64) wire.Envelope {
	return wire.Envelope{To: wire.ToValidator(to), Message: &wire.Subscribe{Instance: proof.Instance{Term: n}}}
}

// holdFsync starts a node that has a record to save and then votes to cast, for validator 1 and for itself.
// It returns while the fsync is held, having shown that only the message that need not wait has left.
func holdFsync(t *testing.T) (f *fixture, other *peer, finish chan<- error) {
	var armed atomic.Bool
	began, result := make(chan struct{}), make(chan error, 1)
	fs := errorfs.Wrap(vfs.Default, errorfs.InjectorFunc(func(op errorfs.Op) error {
		if (op.Kind == errorfs.OpFileSync || op.Kind == errorfs.OpFileSyncData) && armed.Swap(false) {
			close(began)
			return <-result
		}
		return nil
	}))
	f = start(t, Options{Store: store.Options{FS: testdisk.Of(fs)}})
	t.Cleanup(func() { close(result) })
	other = f.connect(f.Identities[1])
	armed.Store(true)
	f.do(validator.Effects{Save: []wal.Record{&wal.Accepted{}}})
	f.do(validator.Effects{Cast: []wire.Envelope{note(1, 2), note(0, 3)}})
	await(t, began)
	f.do(validator.Effects{Send: []wire.Envelope{note(1, 1)}})
	if next[*wire.Subscribe](other).Term != 1 || len(f.received) > 0 {
		t.Fatal("a vote left before its record was durable")
	}
	return f, other, result
}

func TestVotesWaitForFsync(t *testing.T) {
	f, other, finish := holdFsync(t)
	finish <- nil
	if own := await(t, f.received); next[*wire.Subscribe](other).Term != 2 || own.from != wire.ToValidator(0) {
		t.Error("the votes went astray")
	}
}

func TestFailedFsyncStopsTheNode(t *testing.T) {
	f, other, finish := holdFsync(t)
	finish <- syscall.EIO
	if err := await(t, f.stopped); !errors.Is(err, syscall.EIO) {
		t.Errorf("the node stopped with %v", err)
	}
	select {
	case <-other.inbox:
		t.Error("the vote left")
	case <-f.received:
		t.Error("the validator counted its own vote")
	case <-time.After(100 * time.Millisecond):
	}
}

func TestContradictionStopsTheNode(t *testing.T) {
	f, fatal := start(t, Options{}), errors.New("another root")
	f.do(validator.Effects{Fatal: fatal})
	if err := await(t, f.stopped); !errors.Is(err, fatal) {
		t.Errorf("the node stopped with %v", err)
	}
}

func TestCreateNeverReplacesAWriteAheadLog(t *testing.T) {
	f := start(t, Options{})
	f.do(validator.Effects{Fatal: errors.New("stop")})
	await(t, f.stopped)
	if Create(f.setup) == nil {
		t.Error("the write-ahead log was created twice")
	}
}

// pay commits blocks in which processor 0 makes the given number of transfers.
func (f *fixture) pay(blocks, transfers int) {
	w := f.Writer(0, f.sealer.State.Books().Of(0).Generation+1)
	f.commit(testnet.Content{Bundles: []*ledger.Bundle{w.Swap}})
	entries := make([]ledger.Entry, transfers)
	for range blocks - 1 {
		for i := range entries {
			entries[i] = testnet.Transfer(f.sealer.State.Books().Position+uint64(i), "0:1", "1:1", 1)
		}
		f.commit(testnet.Content{Bundles: []*ledger.Bundle{w.Bundle(entries...)}})
	}
}

// follow checks a stream up to a height, and returns where it has got to and the last Routes on the way.
func (f *fixture) follow(p *peer, at proof.Cursor, until uint64) (_ proof.Cursor, routes *wire.Routes) {
	f.t.Helper()
	for at.Height < until {
		switch m := await(f.t, p.inbox).(type) {
		case *wire.Routes:
			routes = m
		case *wire.Update:
			var err error
			at, err = m.Check(at, 0, true)
			must(f.t, err)
		default:
			f.t.Fatalf("got %#v", m)
		}
	}
	return at, routes
}

func TestSlowFollowerMissesNothingAndSlowsNobody(t *testing.T) {
	f := start(t, Options{})
	f.current.Store(true)
	slow, quick, genesis := f.connect(f.Processors[0]), f.connect(f.Processors[0]), proof.Cursor{Header: f.Roster.Network}
	for _, p := range []*peer{slow, quick} {
		if routes := ask[*wire.Routes](p, &wire.Follow{From: 1, Credits: true}); routes.Schedule.Plan.Epoch != 0 {
			t.Fatalf("the stream opened with epoch %d", routes.Schedule.Plan.Epoch)
		}
	}
	at := genesis
	for range 40 { // an epoch each, and far more than memory and the slow one's socket hold
		f.pay(8, ledger.MaxEntries)
		var routes *wire.Routes
		if at, routes = f.follow(quick, at, f.sealer.State.Height()); routes == nil || routes.Schedule.Hash() != f.sealer.State.Head().Header.Schedule {
			t.Fatalf("the new plan did not come before update %d", at.Height)
		}
	}
	if end, _ := f.follow(slow, genesis, at.Height); end != at {
		t.Error("the followers disagree")
	}
}

func TestReceiptsAndBlocksFromMemoryAndDisk(t *testing.T) {
	f := start(t, Options{})
	f.current.Store(true)
	f.pay(2*recentBlocks, 3)
	processor, auditor, last := f.connect(f.Processors[1]), f.connect(f.Auditor), f.sealer.State.Books().Position
	ask[*wire.Receipt](auditor, &wire.GetReceipt{Request: 1, Position: 1}) // the payer's generation, to which the payee is no party
	ask[*wire.Updates](processor, &wire.GetReceipt{Request: 1, Position: 1})
	for position := uint64(2); position <= last; position++ {
		if r := ask[*wire.Receipt](processor, &wire.GetReceipt{Request: 1, Position: position}); r.Receipt.Position != position {
			t.Fatalf("asked for position %d, got %d", position, r.Receipt.Position)
		}
	}
	blocks := ask[*wire.Blocks](auditor, &wire.GetBlocks{From: 1, Count: wire.MaxBlocks}).Blocks
	if !slices.EqualFunc(blocks, f.sealer.Blocks, func(a, b *proof.Block) bool { return a.Header == b.Header }) {
		t.Errorf("got %d blocks, not the %d sealed", len(blocks), len(f.sealer.Blocks))
	}
	ask[*wire.Routes](auditor, &wire.Follow{From: 1})
	for request, want := range map[wire.Message]wire.Reason{
		&wire.GetReceipt{Position: last + 1}:              wire.Lagging,
		&wire.GetReceipt{Position: 0}:                     wire.Gone,
		&wire.GetBlocks{From: 1, Count: 1}:                wire.Forbidden,
		&wire.GetPage{ID: wire.PageID{Book: 0}}:           wire.Forbidden,
		&wire.GetUpdates{Processor: 7, From: 1, Count: 1}: wire.Forbidden,
	} {
		if got := ask[*wire.Refusal](processor, request); got.Reason != want {
			t.Errorf("%#v was refused with %#v", request, got)
		}
	}
}

func TestClientsAreRefusedBeforeTheNodeIsCurrent(t *testing.T) {
	f := start(t, Options{})
	f.pay(2, 1)
	follower, reader, auditor := f.connect(f.Processors[0]), f.connect(f.Processors[1]), f.connect(f.Auditor)
	follower.Send(&wire.Follow{From: 1}, 0)
	reader.Send(&wire.GetReceipt{Position: 1}, 0)
	auditor.Send(&wire.GetManifest{}, 0)
	ask[*wire.Blocks](f.connect(f.Identities[1]), &wire.GetBlocks{From: 1, Count: 1})
	for _, p := range []*peer{follower, reader, auditor} {
		if got := next[*wire.Refusal](p); got.Reason != wire.Lagging {
			t.Errorf("got %#v", got)
		}
	}
}

func TestPeersThatAskAndDoNotReadStarveNobody(t *testing.T) {
	f := start(t, Options{})
	f.current.Store(true)
	f.pay(64, ledger.MaxEntries)
	for range maxHeavyAnswers + 1 {
		hog := f.connect(f.Auditor)
		hog.Send(&wire.GetReceipt{Position: 1}, 0) // a peer takes one answer before it stops reading, so let that be small
		for range 16 {
			hog.Send(&wire.GetBlocks{From: 1, Count: wire.MaxBlocks}, 0)
		}
	}
	// Each hog soon has an answer stuck on its way. The one that is left over gets in only if another gives way.
	eventually(t, "all hogs have asked", func() bool { return f.shows(`tidewater_messages_total{direction="in",kind="GetBlocks"} 208`) })
	eventually(t, "a hog loses its connection", func() bool {
		code, metrics := f.get("/metrics", nil) // which is rationed
		return code == http.StatusOK && !strings.Contains(metrics, `tidewater_connections{role="auditor"} 13`)
	})
	ask[*wire.Receipt](f.connect(f.Processors[0]), &wire.GetReceipt{Position: 1})
	ask[*wire.Updates](f.connect(f.Processors[0]), &wire.GetUpdates{From: 1, Count: 1})
}

func TestOperatorsPort(t *testing.T) {
	f, began := start(t, Options{}), time.Now()
	f.pay(2, 3)
	f.commit(testnet.Content{Rounds: 2, Fenced: []int{0}, Passed: []int{1}})
	if code, _ := f.get("/readyz", nil); code != http.StatusServiceUnavailable {
		t.Errorf("/readyz gave %d before the node was current", code)
	}
	f.current.Store(true)
	e := validator.Effects{Events: []validator.Event{{Kind: "seal_view"}}}
	for i := range uint64(2 * maxEvidence) {
		e.Evidence = append(e.Evidence, equivocation(f.Network, 3, i))
	}
	e.Cast = []wire.Envelope{note(0, 0)} // comes back once the evidence is kept
	f.do(e)
	await(t, f.received)
	f.do(validator.Effects{})
	most := 1 + int(time.Since(began)/maxUnsyncedAge) // one for the vote, and any that age has forced
	for syncs := 1; !f.shows(fmt.Sprintf("tidewater_fsync_seconds_count %d\n", syncs)); syncs++ {
		if syncs == most {
			t.Fatalf("/metrics shows no fsync, or more than %d", most)
		}
	}

	var blocks []Block
	f.get("/blocks?after=2", &blocks)
	if len(blocks) != 2 || !slices.Equal(blocks[0].Slots, []Slot{{Round: 2, Kind: "batch", Entries: 3, First: 2}}) ||
		!slices.Equal(blocks[1].Slots, []Slot{{Round: 4, Kind: "fence"}}) {
		t.Errorf("got blocks %+v", blocks)
	}
	var kept []validator.Equivocation
	if f.get("/evidence", &kept); !slices.Equal(kept, e.Evidence[:maxEvidence]) {
		t.Errorf("got evidence %+v", kept)
	}
	for path, wants := range map[string][]string{
		"/healthz":        {"ok"},
		"/readyz":         {"ok"},
		"/blocks?after=x": {"must be a height"},
		"/plan":           {`"leader"`},
		"/status":         {`"position"`, `"round"`, `"epoch"`, `"committee"`, `"leads_committee"`, `"leads_seal"`, `"voting":true`},
		"/metrics": {
			`tidewater_slots_total{committee="0",kind="fence"} 1`, `tidewater_events_total{kind="seal_view"} 1`,
			`tidewater_stalled{committee="0"} 1`, `tidewater_stalled{committee="1"} 0`,
			"tidewater_evidence 8", "tidewater_ready 1",
		},
	} {
		_, body := f.get(path, nil)
		for _, want := range wants {
			if !strings.Contains(body, want) {
				t.Errorf("%s lacks %s", path, want)
			}
		}
	}
}

func TestAValidatorThatCastsNoVotesStillSyncs(t *testing.T) {
	f := start(t, Options{})
	f.commit(testnet.Content{})
	eventually(t, "a small block is synced", func() bool {
		f.commit(testnet.Content{})
		return !f.shows("tidewater_fsync_seconds_count 0")
	})
	if size := len(f.sealer.Blocks) * catchup.BlockSize(f.sealer.Blocks[0]); size > maxUnsynced {
		t.Errorf("nothing was synced until %d bytes had been written", size)
	}
}

// The core must know if an archive fetches the blocks that it is asked to show.
func TestTheCoreSeesAnArchivesRequestsForBlocks(t *testing.T) {
	f := startWith(t, Options{}, 0, 2)
	f.commit(testnet.Content{})
	for id := range 2 {
		f.connect(f.Identities[1+id]).Send(&wire.GetBlocks{From: 1, Count: 1}, 0)
	}
	d := await(t, f.received)
	if _, fetches := d.message.(*wire.GetBlocks); !fetches || d.from != wire.ToValidator(2) {
		t.Fatalf("it saw a %s from %v", wire.Name(d.message), d.from)
	}
}
