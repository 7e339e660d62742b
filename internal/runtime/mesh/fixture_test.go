package mesh

import (
	"net"
	"sync"
	"testing"
	"time"

	"github.com/tidewater-ledger/tidewater/internal/lab/testnet"
	"github.com/tidewater-ledger/tidewater/internal/protocol/wire"
	"github.com/tidewater-ledger/tidewater/keys"
	"github.com/tidewater-ledger/tidewater/ledger"
	"github.com/tidewater-ledger/tidewater/proof"
)

const patience = 30 * time.Second

// fixture is a network of eight validators, of which a test starts those that it needs.
type fixture struct {
	*testnet.Network
	t         testing.TB
	listeners []*net.TCPListener
	idle      time.Duration
}

type delivery struct {
	from    wire.Peer
	message wire.Message
}

type linkNews struct {
	peer wire.Peer
	up   bool
}

// ears records what one end hears. Its readers stop while gate is locked.
type ears struct {
	t     testing.TB
	gate  sync.RWMutex
	inbox chan delivery
	links chan linkNews
}

func newEars(t testing.TB) *ears {
	return &ears{t: t, inbox: make(chan delivery, 1<<16), links: make(chan linkNews, 1<<12)}
}

func (e *ears) receive(from wire.Peer, m wire.Message, _ int) {
	e.gate.RLock()
	defer e.gate.RUnlock()
	e.inbox <- delivery{from, m}
}

func (e *ears) link(peer wire.Peer, up bool) { e.links <- linkNews{peer, up} }

func (e *ears) next() delivery {
	e.t.Helper()
	select {
	case d := <-e.inbox:
		return d
	case <-time.After(patience):
		e.t.Fatal("no message came")
		return delivery{}
	}
}

// expect requires the next message to be note(n), and returns its sender.
func (e *ears) expect(n uint64) wire.Peer {
	e.t.Helper()
	d := e.next()
	if m, ok := d.message.(*wire.Subscribe); !ok || m.Term != n {
		e.t.Fatalf("got a %s from %v, want note %d", wire.Name(d.message), d.from, n)
	}
	return d.from
}

func (e *ears) awaitLink(peer wire.Peer, up bool) {
	e.t.Helper()
	for timeout := time.After(patience); ; {
		select {
		case news := <-e.links:
			if news == (linkNews{peer, up}) {
				return
			}
		case <-timeout:
			e.t.Fatalf("the link to %v never had up=%v", peer, up)
		}
	}
}

func note(n uint64) wire.Message { return &wire.Subscribe{Instance: proof.Instance{Term: n}} }

// large returns a message of about a megabyte.
func large(n uint64) wire.Message {
	page := &wire.Page{Request: n, Profiles: make([][]byte, ledger.ProfilePage)}
	profile := make([]byte, ledger.MaxProfile)
	for i := range page.Profiles {
		page.Profiles[i] = profile
	}
	return page
}

func to(id ledger.ValidatorID, m wire.Message) wire.Envelope {
	return wire.Envelope{To: wire.ToValidator(id), Message: m}
}

func must(t testing.TB, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func eventually(t testing.TB, what string, condition func() bool) {
	t.Helper()
	for deadline := time.Now().Add(patience); !condition(); time.Sleep(2 * time.Millisecond) {
		if time.Now().After(deadline) {
			t.Fatal("never happened:", what)
		}
	}
}

func listen(t testing.TB, address string) *net.TCPListener {
	l, err := net.Listen("tcp", address)
	must(t, err)
	t.Cleanup(func() { _ = l.Close() })
	return l.(*net.TCPListener)
}

func newFixture(t testing.TB) *fixture {
	f := &fixture{t: t}
	f.Network = testnet.New(testnet.Shape{Edit: func(g *ledger.Genesis) {
		for i := range g.Validators {
			host := "127.0.0.1"
			if i == 1 { // which tests stop and start again
				host = testnet.Loopback()
			}
			f.listeners = append(f.listeners, listen(t, host+":0"))
			g.Validators[i].Address = f.listeners[i].Addr().String()
		}
	}})
	return f
}

func (f *fixture) start(id ledger.ValidatorID) (*Mesh, *ears) {
	e := newEars(f.t)
	m := New(Options{
		Self: id, Key: f.Identities[id], Books: ledger.NewBooks(f.Roster), Listener: f.listeners[id],
		Receive: e.receive, Link: e.link, Idle: f.idle,
	})
	go m.Serve()
	f.t.Cleanup(m.Close)
	return m, e
}

func (f *fixture) pool(roster *ledger.Roster, key *keys.Private, addresses map[ledger.ValidatorID]string) (*Pool, *ears) {
	e := newEars(f.t)
	p := NewPool(PoolOptions{
		Roster: roster, Key: key, Addresses: addresses,
		Receive: func(from ledger.ValidatorID, m wire.Message) { e.receive(wire.ToValidator(from), m, 0) },
		Link:    func(id ledger.ValidatorID, up bool) { e.link(wire.ToValidator(id), up) },
	})
	f.t.Cleanup(p.Close)
	return p, e
}

// raw returns an authenticated connection to validator 0, on which a test can write anything.
func (f *fixture) raw(key *keys.Private) *conn {
	p, _ := f.pool(f.Roster, key, nil)
	c, err := p.dial(wire.ToValidator(0))
	must(f.t, err)
	f.t.Cleanup(c.close)
	return c
}
