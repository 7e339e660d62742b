package sim

import (
	"math/rand/v2"
	"testing"
	"time"

	"github.com/tidewater-ledger/tidewater/internal/protocol/wire"
	"github.com/tidewater-ledger/tidewater/proof"
)

// Liars sit so that no committee of one lane commits anything, and the last of them cannot be benched. That may hold up
// the buckets of their lane, and no others.
func TestALaneThatWithholdsItsCommitsStopsNoOther(t *testing.T) {
	for seed := range uint64(2) {
		w := quietWorld(seed, Shape{Committees: 8, Size: 4, Window: 48, EpochRounds: 1200})
		at := w.referee.head().Epoch
		for _, c := range []int{0, 4} {
			for _, id := range at.Plan.Committees[c].Succession[1:] {
				w.corrupt([]*machine{w.byID[id]}, liar{"commit withholder", commitWithholder})
			}
		}
		w.guard(func() {
			w.begin()
			w.runFor(3 * time.Second)
			w.every(beat/4, func() bool { w.askForNonces(); return true })
			height, round := w.referee.height(), w.referee.head().Epoch.Round
			w.runFor(8 * time.Second)
			honest := 3 * int(w.referee.head().Epoch.Round-round)
			ordered := w.orderedSince(height)
			t.Logf("seed %d: %d of the other lanes' %d slots were ordered", seed, ordered, honest)
			if 2*ordered < honest {
				w.fail("the other lanes were held up")
			}
		})
		if w.result.Failure != "" || w.result.Events["second_try"] == 0 {
			t.Errorf("seed %d, after %d second tries: %s", seed, w.result.Events["second_try"], w.result.Failure)
		}
	}
}

// Another liar may put endorsers into a committee's certificate, whose term is an epoch and not a height.
func TestALiarCanFalsifyACommitteesCertificateThatNamesEndorsers(t *testing.T) {
	w := quietWorld(1, Shape{Committees: 2, Size: 4, Window: 48, EpochRounds: 1200})
	garbled := &proof.Certificate{Statement: proof.Statement{Phase: proof.Prepare, Endorsers: 1}}
	for range 20 {
		if w.falsified(garbled).Signature == garbled.Signature {
			t.Fatal("the certificate is unchanged")
		}
	}
}

// quietWorld has no storm and no client, and its sender offers nothing after its first bundle.
func quietWorld(seed uint64, shape Shape) *world {
	w := newWorld(seed, shape, rand.New(rand.NewPCG(seed, 1)), Options{})
	w.stormy, w.closing, w.clients = false, true, nil
	return w
}

// askForNonces gives every committee some work for its next slot.
func (w *world) askForNonces() {
	var hello wire.Hello
	w.fill(hello.Nonce[:])
	at := w.referee.head().Epoch
	for c := range at.Plan.Committees {
		w.carry(w.sender.host, w.byID[at.Leader(at.Plan, c)].host, &hello)
	}
}

func (w *world) orderedSince(height uint64) (slots int) {
	for _, s := range w.referee.log[height+1:] {
		for i := range s.Block.Slots {
			if s.Block.Slots[i].HasBatch() {
				slots++
			}
		}
	}
	return slots
}
