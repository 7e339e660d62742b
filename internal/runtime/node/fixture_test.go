package node

import (
	"context"
	"encoding/json"
	"io"
	"net"
	"net/http"
	"path/filepath"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/tidewater-ledger/tidewater/internal/lab/testnet"
	"github.com/tidewater-ledger/tidewater/internal/protocol/catchup"
	"github.com/tidewater-ledger/tidewater/internal/protocol/chain"
	"github.com/tidewater-ledger/tidewater/internal/protocol/validator"
	"github.com/tidewater-ledger/tidewater/internal/protocol/wal"
	"github.com/tidewater-ledger/tidewater/internal/protocol/wire"
	"github.com/tidewater-ledger/tidewater/internal/runtime/anchors"
	"github.com/tidewater-ledger/tidewater/internal/runtime/config"
	"github.com/tidewater-ledger/tidewater/internal/runtime/mesh"
	"github.com/tidewater-ledger/tidewater/keys"
	"github.com/tidewater-ledger/tidewater/ledger"
)

const patience = 30 * time.Second

// puppet stands in for the protocol: its effects are the test's, and the rest of the node is real.
type puppet struct {
	asked    atomic.Uint64
	untimely atomic.Bool
	effects  chan catchup.Effects
	received chan delivery
	current  atomic.Bool
}

type delivery struct {
	from    wire.Peer
	message wire.Message
}

func (p *puppet) Receive(_ time.Time, from wire.Peer, m wire.Message) {
	p.received <- delivery{from, m}
}
func (*puppet) Link(time.Time, ledger.ValidatorID, bool) {}

func (p *puppet) Step(now time.Time) (e catchup.Effects, _ time.Time) {
	select {
	case e = <-p.effects:
	default:
	}
	return e, now.Add(time.Millisecond)
}

func (p *puppet) Status() catchup.Status {
	return catchup.Status{Status: validator.Status{Current: p.current.Load(), Voting: p.current.Load(), Asked: p.asked.Load(), Untimely: p.untimely.Load()}}
}

// fixture runs validator 0 on real sockets and a real store.
type fixture struct {
	*testnet.Network
	*puppet
	t       *testing.T
	setup   *config.Setup
	sealer  *testnet.Sealer
	stopped chan error
}

func must(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func await[T any](t *testing.T, c <-chan T) (value T) {
	t.Helper()
	select {
	case value = <-c:
	case <-time.After(patience):
		t.Fatalf("no %T came", value)
	}
	return value
}

func eventually(t *testing.T, what string, condition func() bool) {
	t.Helper()
	for deadline := time.Now().Add(patience); !condition(); time.Sleep(5 * time.Millisecond) {
		if time.Now().After(deadline) {
			t.Fatal("never happened:", what)
		}
	}
}

func freeAddresses(t *testing.T) (addresses [2]string) {
	for i := range addresses {
		l, err := net.Listen("tcp", testnet.Loopback()+":0")
		must(t, err)
		defer l.Close()
		addresses[i] = l.Addr().String()
	}
	return addresses
}

func start(t *testing.T, options Options) *fixture { return startWith(t, options, 0) }

func startWith(t *testing.T, options Options, historyMiB int, archives ...ledger.ValidatorID) *fixture {
	return startEdited(t, options, historyMiB, archives, testnet.Shape{})
}

func startEdited(t *testing.T, options Options, historyMiB int, archives []ledger.ValidatorID, shape testnet.Shape) *fixture {
	key, addresses := config.NewKey(config.Validator), freeAddresses(t)
	f := &fixture{
		t: t, stopped: make(chan error, 1),
		puppet: &puppet{effects: make(chan catchup.Effects), received: make(chan delivery, 64)},
		Network: testnet.New(testnet.Shape{BLS: shape.BLS, Protocol: shape.Protocol, Committees: shape.Committees, Edit: func(g *ledger.Genesis) {
			g.Validators[0].Identity, g.Validators[0].Address = key.Public(), addresses[0]
			if shape.Edit != nil {
				shape.Edit(g)
			}
		}}),
	}
	f.sealer = f.Sealer()
	f.setup = &config.Setup{Founding: f.Roster, Secrets: key, Node: config.Node{
		DataDir: t.TempDir(), Listen: addresses[0], HTTP: addresses[1], Timing: validator.DefaultTiming(time.Minute),
	}}
	f.setup.HistoryMiB, f.setup.Retention.Archives = historyMiB, archives
	f.setup.Genesis = filepath.Join(t.TempDir(), "genesis.json")
	f.setup.RosterFile = filepath.Join(t.TempDir(), "roster.json")
	must(t, anchors.Write(anchors.Beside(f.setup.Genesis), f.Trust()))
	must(t, Create(f.setup))
	options.Wrap = func(Core, validator.Config) Core { return f.puppet }
	ctx, cancel := context.WithCancel(context.Background())
	go func() {
		f.stopped <- Run(ctx, f.setup, options)
		close(f.stopped)
	}()
	t.Cleanup(func() {
		cancel()
		must(t, await(t, f.stopped))
	})
	f.do(validator.Effects{})
	return f
}

func (f *fixture) do(e validator.Effects) {
	f.t.Helper()
	select {
	case f.effects <- catchup.Effects{Effects: e, Keep: catchup.Keep{Committed: e.Committed}}:
	case err := <-f.stopped:
		f.t.Fatal("the node stopped:", err)
	}
}

// commit seals a block, and returns once the node has published it.
func (f *fixture) commit(content testnet.Content) {
	if f.sealer.State.Height() == 0 {
		f.publish(f.sealer.Begin())
	}
	f.publish(f.sealer.Commit(content))
}

func (f *fixture) publish(c chain.Committed) {
	f.do(validator.Effects{
		Save:      []wal.Record{&wal.Sealed{Block: c.Block}},
		Committed: []chain.Committed{c}, Timelines: make([]validator.Timeline, 1),
	})
	f.do(validator.Effects{})
}

// peer is whoever holds a key, connected to the node.
type peer struct {
	*mesh.Pool
	t     *testing.T
	inbox chan wire.Message // unbuffered, so a peer that does not look is a slow reader
}

func (f *fixture) connect(key *keys.Private) *peer {
	p, up := &peer{t: f.t, inbox: make(chan wire.Message)}, make(chan bool, 64)
	p.Pool = mesh.NewPool(mesh.PoolOptions{
		Roster: f.Roster, Key: key, Link: func(_ ledger.ValidatorID, isUp bool) { up <- isUp },
		Receive: func(_ ledger.ValidatorID, m wire.Message) {
			select {
			case p.inbox <- m:
			case <-f.t.Context().Done():
			}
		},
	})
	f.t.Cleanup(p.Close)
	p.Keep([]ledger.ValidatorID{0})
	for !await(f.t, up) {
	}
	return p
}

func next[M wire.Message](p *peer) M {
	p.t.Helper()
	m := await(p.t, p.inbox)
	typed, ok := m.(M)
	if !ok {
		p.t.Fatalf("got %#v, want a %T", m, typed)
	}
	return typed
}

func ask[M wire.Message](p *peer, request wire.Message) M {
	p.t.Helper()
	p.Send(request, 0)
	return next[M](p)
}

func (f *fixture) get(path string, into any) (code int, body string) {
	f.t.Helper()
	response, err := http.Get("http://" + f.setup.HTTP + path)
	must(f.t, err)
	defer response.Body.Close()
	data, err := io.ReadAll(response.Body)
	must(f.t, err)
	if into != nil {
		must(f.t, json.Unmarshal(data, into))
	}
	return response.StatusCode, string(data)
}

func (f *fixture) shows(metric string) bool {
	_, metrics := f.get("/metrics", nil)
	return strings.Contains(metrics, metric)
}
