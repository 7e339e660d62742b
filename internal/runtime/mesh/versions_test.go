package mesh

import (
	"errors"
	"strings"
	"testing"

	"github.com/tidewater-ledger/tidewater/internal/protocol/wire"
	"github.com/tidewater-ledger/tidewater/ledger"
	"github.com/tidewater-ledger/tidewater/proof"
)

// startAs starts a validator of another release, or one that has switched, and returns where it says that it is too old.
func (f *fixture) startAs(id ledger.ValidatorID, speaks wire.Versions, inForce ledger.Protocol) (*Mesh, chan error) {
	roster, outdated := *f.Roster, make(chan error, 1)
	roster.Protocol = inForce
	m := New(Options{
		Self: id, Key: f.Identities[id], Books: ledger.NewBooks(&roster), Listener: f.listeners[id],
		Receive: newEars(f.t).receive, Link: func(wire.Peer, bool) {}, Outdated: func(err error) { outdated <- err }, speaks: speaks,
	})
	go m.Serve()
	f.t.Cleanup(m.Close)
	return m, outdated
}

func (h *hub) witnessCount() int {
	h.witnesses.mu.Lock()
	defer h.witnesses.mu.Unlock()
	return len(h.witnesses.heard)
}

func TestAConnectionHasTheLatestCommonVersion(t *testing.T) {
	f := newFixture(t)
	var meshes []*Mesh
	for id, speaks := range []wire.Versions{{Oldest: 5, Latest: 5}, {Oldest: 5, Latest: 7}, {Oldest: 6, Latest: 8}} {
		m, _ := f.startAs(ledger.ValidatorID(id), speaks, ledger.FirstProtocol)
		meshes = append(meshes, m)
	}
	for _, c := range []struct {
		from, to ledger.ValidatorID
		version  uint8
		err      error
	}{{0, 1, 5, nil}, {1, 0, 5, nil}, {1, 2, 7, nil}, {2, 1, 7, nil}, {0, 2, 0, ledger.ErrOutdated}, {2, 0, 0, errOldPeer}} {
		conn, err := meshes[c.from].dial(wire.ToValidator(c.to))
		switch {
		case !errors.Is(err, c.err), err != nil && !strings.Contains(err.Error(), "versions 6 to 8"):
			t.Errorf("from %d to %d: %v", c.from, c.to, err)
		case err == nil:
			if conn.close(); conn.version != c.version {
				t.Errorf("from %d to %d: version %d, not %d", c.from, c.to, conn.version, c.version)
			}
		}
	}
	for id, m := range meshes {
		if m.meter.shunned.Load() != 0 {
			t.Errorf("validator %d shunned a peer", id)
		}
	}
}

func TestAClientThatAsksOneValidatorLearnsThatItIsTooOld(t *testing.T) {
	for reason, c := range map[string]struct {
		speaks  wire.Versions
		inForce ledger.Protocol
	}{"protocol 99": {wire.Spoken(), 99}, "version 99": {wire.Versions{Oldest: 99, Latest: 99}, ledger.FirstProtocol}} {
		f, outdated := newFixture(t), make(chan error, 1)
		for _, id := range f.Roster.Fleet {
			f.startAs(id, c.speaks, c.inForce)
		}
		p := NewPool(PoolOptions{Roster: f.Roster, Key: f.Auditor, Outdated: func(err error) { outdated <- err }})
		t.Cleanup(p.Close)
		p.Keep([]ledger.ValidatorID{0})
		eventually(t, "the verdict", func() bool { return len(outdated) > 0 })
		if err := <-outdated; !errors.Is(err, ledger.ErrOutdated) || !strings.Contains(err.Error(), reason) {
			t.Errorf("for %s it says: %v", reason, err)
		}
	}
}

func TestLiarsCannotStopAProgramAsTooOld(t *testing.T) {
	f := newFixture(t)
	victim, outdated := f.startAs(0, wire.Spoken(), ledger.FirstProtocol)
	var others []*Mesh
	for _, id := range f.Roster.Fleet[1:] {
		m, _ := f.start(id)
		others = append(others, m)
	}
	tooNew, liars := &wire.Status{Head: &proof.Sealed{Header: proof.Header{Version: 99}}}, ledger.Faults(len(f.Roster.Fleet))
	client, _ := f.pool(f.Roster, f.Auditor, nil)
	client.Send(tooNew, 0)
	eventually(t, "the client is shunned", func() bool { return victim.meter.shunned.Load() == 1 })
	insist := func(senders []*Mesh) {
		eventually(t, "their word is heard", func() bool {
			for _, m := range senders {
				m.Send(to(0, tooNew))
			}
			return victim.witnessCount() == len(senders)
		})
	}
	if insist(others[:liars]); len(outdated) > 0 {
		t.Fatalf("%d liars stopped it: %v", liars, <-outdated)
	}
	insist(others[:liars+1])
	eventually(t, "the verdict", func() bool { return len(outdated) > 0 })
	if victim.meter.shunned.Load() != 1 {
		t.Error("a validator was shunned for a later header")
	}
}

func TestAPeerThatKnowsNoneOfTheNamesIsCalledTooOld(t *testing.T) {
	f := newFixture(t)
	old := New(Options{Key: f.Identities[0], Books: ledger.NewBooks(f.Roster), Listener: f.listeners[0]})
	old.tls.NextProtos = []string{protocolName(f.Roster.Network, 1)}
	go old.Serve()
	t.Cleanup(old.Close)
	p, _ := f.pool(f.Roster, f.Auditor, nil)
	if _, err := p.dial(wire.ToValidator(0)); !errors.Is(err, errOldPeer) {
		t.Errorf("dialling it gave %v", err)
	}
}
