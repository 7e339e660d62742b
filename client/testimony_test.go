package client_test

import (
	"context"
	"errors"
	"fmt"
	"sync/atomic"
	"testing"
	"time"

	"github.com/tidewater-ledger/tidewater/client"
	"github.com/tidewater-ledger/tidewater/internal/lab/testnet"
	"github.com/tidewater-ledger/tidewater/internal/protocol/wire"
	"github.com/tidewater-ledger/tidewater/internal/protocol/writer"
	"github.com/tidewater-ledger/tidewater/internal/runtime/mesh"
	"github.com/tidewater-ledger/tidewater/keys"
	"github.com/tidewater-ledger/tidewater/ledger"
	"github.com/tidewater-ledger/tidewater/proof"
)

type indexWithSeal struct {
	*writer.MemoryIndex
	seal *proof.Sealed
}

func (x indexWithSeal) LastSeal() *proof.Sealed            { return x.seal }
func (indexWithSeal) KeepSeal(*proof.Sealed) error         { return nil }
func (indexWithSeal) NoteSighting(writer.Sighting)         {}
func (indexWithSeal) LastSighting() (none writer.Sighting) { return none }

// One validator proves the second log. Another answers only once the client has stopped.
func TestAContradictedClientStillShowsItsSealToASlowerValidator(t *testing.T) {
	t.Parallel()
	r := newRecording(t)
	lost := r.Network.Sealer()
	lost.Writer(0)
	r.Seal()
	var heard [2]atomic.Bool
	serve := func(id ledger.ValidatorID) {
		m := mesh.New(mesh.Options{
			Self: id, Key: r.Network.Identities[id], Books: r.founding, Listener: r.listeners[id], Link: func(wire.Peer, bool) {},
			Introduced: func(*wire.Status, mesh.Holder) *proof.Sealed { heard[id].Store(true); return r.State.Head() },
		})
		go m.Serve()
		t.Cleanup(m.Close)
	}
	serve(0)
	c, err := client.Open(client.Options{
		Genesis: r.Network.Genesis, Key: keys.Generate(), Landmark: r.Network.Trust().Anchor(),
		Index: indexWithSeal{writer.NewMemoryIndex(1), lost.State.Head()},
	})
	if err != nil {
		t.Fatal(err)
	}
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	if err := c.Acquire(ctx); !errors.Is(err, client.ErrContradicted) {
		t.Fatalf("taking over gave %v", err)
	}
	serve(1)
	if err := c.Close(); !errors.Is(err, client.ErrContradicted) || !heard[1].Load() {
		t.Errorf("it ended with %v, and the slower one has its seal: %t", err, heard[1].Load())
	}
}

// At its start, a client shows its seal to only 32 validators. This fleet has gone on without that seal, so none of them asks for more.
func TestAClientThatStartsWithALostSealShowsItToAllOfALargeFleet(t *testing.T) {
	t.Parallel()
	r := newRecordingOf(t, 10, 0)
	lost := r.Network.Sealer()
	lost.Writer(0)
	r.Seal()
	shown := make([]atomic.Bool, len(r.listeners))
	r.overhear = func(id int, m wire.Message) {
		if status, is := m.(*wire.Status); is && status.Head != nil && status.Head.Header == lost.State.Head().Header {
			shown[id].Store(true)
		}
	}
	for id := range r.listeners {
		r.serve(t, id, func(from uint64, send func(wire.Message)) {
			send(r.routes())
			r.updates(from, send)
		})
	}
	c, err := client.Open(client.Options{
		Genesis: r.Network.Genesis, Key: r.Network.Processors[0], Landmark: r.Network.Trust().Anchor(),
		Index: indexWithSeal{writer.NewMemoryIndex(1), lost.State.Head()},
	})
	if err != nil {
		t.Fatal(err)
	}
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	if err := errors.Join(c.Acquire(ctx), c.Close()); !errors.Is(err, client.ErrContradicted) {
		t.Fatalf("it ended with %v", err)
	}
	for id := range shown {
		if !shown[id].Load() {
			t.Errorf("validator %d of %d has not been shown the seal", id, len(shown))
		}
	}
}

// The lost blocks have amendments that stay in no message, and the validator refuses the client's key.
func TestARefusedClientsSealComesWithLargeAmendments(t *testing.T) {
	t.Parallel()
	for _, sizes := range [][]int{{350}, {200, 200}, {1, 500, 1}} {
		r := newRecording(t)
		lost := r.Network.Sealer()
		for i, auditors := range sizes {
			a := new(ledger.Amendment)
			for j := range auditors {
				a.Auditors = append(a.Auditors, ledger.Party{Name: fmt.Sprintf("%d%063d", i, j), Key: keys.Generate().Public()})
			}
			lost.Seal(lost.Writer(0).Bundle(r.Network.Approve(lost.State.Books().Pending, ledger.KeyOf(uint64(i+1)), a)))
		}
		for lost.State.Head().Header.Roster != lost.State.Books().Pending.Hash {
			lost.Commit(testnet.Content{Rounds: 1000})
		}
		heard := make(chan *wire.Status, 1024)
		m := mesh.New(mesh.Options{
			Key: r.Network.Identities[0], Books: r.founding, Listener: r.listeners[0], Link: func(wire.Peer, bool) {},
			Introduced: func(m *wire.Status, _ mesh.Holder) *proof.Sealed { heard <- m; return nil },
		})
		go m.Serve()
		t.Cleanup(m.Close)
		trust := proof.Trust{Roster: lost.State.Roster(), Since: lost.State.Head().Header.Mark(), AsOf: time.Now()}
		c, err := client.Open(client.Options{
			Genesis: r.Network.Genesis, Key: keys.Generate(), Landmark: trust.Anchor(),
			Index: indexWithSeal{writer.NewMemoryIndex(1), lost.State.Head()},
		})
		if err != nil {
			t.Fatal(err)
		}
		select {
		case got := <-heard:
			if len(got.Amendments) != len(sizes) {
				t.Errorf("of amendments that add %v auditors, it shows %d", sizes, len(got.Amendments))
			}
		case <-time.After(time.Minute):
			t.Error("it has not introduced itself")
		}
		_ = c.Close()
	}
}
