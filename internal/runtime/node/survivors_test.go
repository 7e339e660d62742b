package node

import (
	"slices"
	"testing"

	"github.com/tidewater-ledger/tidewater/internal/lab/testnet"
	"github.com/tidewater-ledger/tidewater/internal/protocol/chain"
	"github.com/tidewater-ledger/tidewater/internal/protocol/wire"
	"github.com/tidewater-ledger/tidewater/internal/runtime/mesh"
	"github.com/tidewater-ledger/tidewater/keys"
	"github.com/tidewater-ledger/tidewater/ledger"
	"github.com/tidewater-ledger/tidewater/proof"
)

// refused dials under an unknown key until the test ends. The channel has nil before each showing of the seal, and any answer after it.
func (f *fixture) refused(t *testing.T, seal *proof.Sealed, amendments ...*ledger.Amendment) <-chan *proof.Sealed {
	events := make(chan *proof.Sealed, 1024)
	pool := mesh.NewPool(mesh.PoolOptions{
		Roster: f.Roster, Key: keys.Generate(),
		Head:         func() *wire.Status { events <- nil; return &wire.Status{Head: seal, Amendments: amendments} },
		Contradicted: func(rival *proof.Sealed) { events <- rival },
	})
	t.Cleanup(pool.Close)
	pool.Keep([]ledger.ValidatorID{0})
	return events
}

// lostLog returns the last seal of another log, which begins with a bundle.
func (f *fixture) lostLog(height uint64) *proof.Sealed {
	lost := f.Sealer()
	lost.Writer(0)
	for lost.State.Height() < height {
		lost.Seal()
	}
	return lost.State.Head()
}

func TestARefusedClientLearnsOfASecondLogAndNothingElse(t *testing.T) {
	f := startEdited(t, Options{}, 0, nil, testnet.Shape{BLS: true})
	f.current.Store(true)
	for f.sealer.State.Height() < 6 {
		f.commit(testnet.Content{Rounds: 2}) // a second log is the later one
	}
	forged := *f.lostLog(4)
	forged.Header.Time++
	for name, c := range map[string]struct {
		seal     *proof.Sealed
		answered bool
	}{
		"a shorter log": {f.lostLog(4), true}, "a longer log": {f.lostLog(9), true},
		"this log": {&f.sealer.Blocks[3].Sealed, false}, "a forgery": {&forged, false},
	} {
		t.Run(name, func(t *testing.T) {
			events := f.refused(t, c.seal)
			var rival *proof.Sealed
			for shown := 0; rival == nil && (shown < 3 || c.answered && shown < 12); shown++ {
				rival = await(t, events)
			}
			if c.answered != (rival != nil) {
				t.Fatalf("the answer is %+v", rival)
			}
			first := slices.IndexFunc(f.sealer.Blocks, func(b *proof.Block) bool { return chain.PlaceOf(&c.seal.Header).Excludes(&b.Header) })
			if c.answered && (rival.Header.Height != uint64(first+1) || rival.Verify(f.Scheme, f.Roster) != nil) {
				t.Errorf("%+v is not the first proof, which is at height %d", rival.Header, first+1)
			}
		})
	}
}

func TestARefusedClientsSealReachesAValidatorThatMayBeBehind(t *testing.T) {
	f := start(t, Options{})
	seal := f.lostLog(4)
	f.refused(t, seal)
	got := await(t, f.received)
	if m, ok := got.message.(*wire.Status); !ok || got.from.Role == wire.Validator || m.Head.Header.Hash() != seal.Header.Hash() {
		t.Errorf("the protocol was given %+v", got)
	}
}

// One that has resumed by itself must stop. Each log has an amendment that the other lacks.
func TestAContradictionReachesBothSidesWhateverTheirAmendments(t *testing.T) {
	f := startEdited(t, Options{}, 0, nil, testnet.Shape{BLS: true})
	f.current.Store(true)
	suspension := func(p ledger.ProcessorID) ledger.Entry {
		return f.Approve(f.Roster, ledger.KeyOf(1), &ledger.Amendment{Suspensions: []ledger.Suspension{{Processor: p, Suspended: true}}})
	}
	lost := f.Sealer()
	lost.Seal(lost.Writer(0).Bundle(suspension(1)))
	for lost.State.Head().Header.Roster == f.Roster.Hash {
		lost.Commit(testnet.Content{Rounds: 1000})
	}
	w := f.Writer(0, 1)
	f.commit(testnet.Content{Bundles: []*ledger.Bundle{w.Swap}})
	f.commit(testnet.Content{Bundles: []*ledger.Bundle{w.Bundle(suspension(0))}})
	for f.sealer.State.Head().Header.Roster == f.Roster.Hash {
		f.commit(testnet.Content{Rounds: 1000})
	}

	events := f.refused(t, lost.State.Head(), lost.State.Roster().Amendments...)
	for shown := 0; await(t, events) == nil; shown++ {
		if shown == 12 {
			t.Fatal("the client gets no answer")
		}
	}
	if got, ok := await(t, f.received).message.(*wire.Status); !ok || got.Head.Header.Hash() != lost.State.HeadHash() {
		t.Errorf("the protocol was given %+v", got)
	}
}
